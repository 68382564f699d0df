#include "service/capacity/ledger.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace kvod::capacity {
namespace {

// Whole numbers, so that a lease takes back exactly what it added.
constexpr double kUnitsPerStream = 1000;
constexpr std::int64_t kNoEnd = std::numeric_limits<std::int64_t>::max();

}  // namespace

Lease::~Lease() {
  if (ledger_ != nullptr) ledger_->enter(entry_, -1);
}

Rate Lease::rate() const { return from_streams(entry_.units / kUnitsPerStream); }

bool Lease::is_endless() const { return entry_.until == kNoEnd; }

Ledger::Change Ledger::Change::then(Change next) const {
  return {total + next.total, std::max(highest, total + next.highest)};
}

Ledger::Ledger(Duration slot) : slot_(slot), tree_(2 * kSlots) {}

void Ledger::advance(Time now) {
  const std::int64_t slot = slot_of(now);
  for (const std::int64_t last = std::min(slot, now_ + kSlots); now_ < last; ++now_) {
    const std::int32_t units = tree_[kSlots + (now_ + 1) % kSlots].total;
    if (units == 0) continue;
    level_ += units;
    add(now_ + 1, -units);
  }
  now_ = std::max(now_, slot);
}

// Both ends round the same way, so a lease that follows on from another does not overlap it.
Lease Ledger::book(const Booking& booking) {
  const std::int64_t last = now_ + kSlots - 1;
  const std::int64_t from = std::clamp(slot_of(booking.from), now_, last);
  const std::int64_t until = std::max(slot_of(booking.until), from + 1);
  const Lease::Entry entry{
      static_cast<std::int32_t>(std::lround(to_streams(booking.rate) * kUnitsPerStream)), from,
      until > last ? kNoEnd : until};
  enter(entry, 1);
  return {this, entry};
}

void Ledger::enter(const Lease::Entry& entry, int sign) {
  if (entry.until <= now_) return;
  add(entry.from, sign * entry.units);
  if (entry.until != kNoEnd) add(entry.until, -sign * entry.units);
}

void Ledger::add(std::int64_t slot, std::int32_t units) {
  if (slot <= now_) {
    level_ += units;
    return;
  }
  std::size_t node = kSlots + slot % kSlots;
  tree_[node].total += units;
  tree_[node].highest = std::max(0, tree_[node].total);
  while ((node /= 2) > 0) tree_[node] = tree_[2 * node].then(tree_[2 * node + 1]);
}

Ledger::Change Ledger::over(std::size_t from, std::size_t until) const {
  Change left;
  Change right;
  for (from += kSlots, until += kSlots; from < until; from /= 2, until /= 2) {
    if (from % 2 == 1) left = left.then(tree_[from++]);
    if (until % 2 == 1) right = tree_[--until].then(right);
  }
  return left.then(right);
}

Rate Ledger::peak() const {
  const std::size_t present = now_ % kSlots;
  const Change ahead = over(present, kSlots).then(over(0, present));
  return from_streams(static_cast<double>(level_ + ahead.highest) / kUnitsPerStream);
}

}  // namespace kvod::capacity
