#include "client/box/reception.h"

#include <cmath>

#include "protocol/transport/parity.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOneTrain = 1ms;
constexpr Duration kOneFlow = 150ms;  // blocks with a longer pause between them say nothing of pace
constexpr Duration kSentAgain = 1s;   // after so long a pause, a block is being sent afresh
constexpr Duration kRepair = 70ms;    // to notice a loss, ask, and be answered
constexpr double kNoLoss = 0.001;     // what is left of one lost packet after 50 blocks
constexpr double kUsualLoss = 0.01;   // a few blocks cannot show that it is less
constexpr double kRemembered = 0.875;  // of the counts of loss, at each new block
constexpr double kMostGrowth = 1.5;    // ingest's largest block, over the mean

}  // namespace

void Reception::count(Time now, const wire::Packets& packets) {
  Arrival& arrival = arrival_of(now, packets.first);
  packets.for_each([&](wire::PacketIndex index, ByteView) {
    const int step = index - arrival.highest;
    if (step <= 0) return;
    expected_ += step;
    arrival.highest = index;
    ++arrival.in_order;
    if (step == 1) return;
    lost_ += step - 1;
    in_holes_ += step - 1;
    ++holes_;
  });
  const int count = static_cast<int>(packets.count());
  arrival.count += count;
  arrival.overtaken = false;
  if (now <= arrival.first_at + kOneTrain) arrival.in_first_train += count;
  const double share = 1.0 / arrival.packets;
  blocks_ += share * count;
  best_share_ = std::max(best_share_, share * arrival.in_order);
  arrival.longest_pause = std::max(arrival.longest_pause, now - arrival.last_at);
  last_at_ = arrival.last_at = now;
}

void Reception::spoil(Piece piece) {
  auto* arrival = std::ranges::find(recent_, piece, &Arrival::piece);
  if (arrival == recent_.end() || std::exchange(arrival->spoilt, true)) return;
  lost_ = std::min(expected_, lost_ + arrival->in_order);
}

void Reception::forget_loss() {
  recent_ = {};
  expected_ = lost_ = holes_ = in_holes_ = 0;
}

Reception::Arrival& Reception::arrival_of(Time now, const wire::PacketHeader& header) {
  const Piece piece{header.block.track, header.block.index};
  const auto matches = [&](const Arrival& arrival) {
    return arrival.piece == piece && now < arrival.last_at + kSentAgain;
  };
  if (matches(recent_[latest_])) [[likely]] {
    return recent_[latest_];
  }
  count_lost_ends(now);
  auto* found = std::ranges::find_if(recent_, matches);
  if (found == recent_.end()) {
    found = std::ranges::find(recent_, piece, &Arrival::piece);
    if (found == recent_.end()) found = std::ranges::min_element(recent_, {}, &Arrival::last_at);
    *found = {piece, now, now, {}, static_cast<int>(header.shape.packets()), 0, 0, header.index};
    expected_ *= kRemembered;
    lost_ *= kRemembered;
    holes_ *= kRemembered;
    in_holes_ *= kRemembered;
  }
  latest_ = found - recent_.begin();
  return *found;
}

// The end of a block leaves no gap in the numbers. It was lost if it stays away while other film
// comes. If nothing came at all, that was an outage, and says nothing of the loss in between.
void Reception::count_lost_ends(Time now) {
  for (Arrival& arrival : recent_) {
    const int end = arrival.packets - 1 - arrival.highest;
    if (end <= 0) continue;
    if (now < arrival.last_at + kSentAgain / 2) arrival.overtaken = true;
    if (!arrival.overtaken || now < arrival.last_at + kSentAgain) continue;
    expected_ += end;
    lost_ += end;
    arrival.highest += end;
  }
}

const Reception::Arrival* Reception::find(BlockIndex block) const {
  const auto* found = std::ranges::find(recent_, Piece{wire::Track::kPlay, block}, &Arrival::piece);
  return found == recent_.end() ? nullptr : found;
}

Time Reception::last_before(BlockIndex block) const {
  Time last = Time::min();
  for (const Arrival& arrival : recent_) {
    if (arrival.piece < Piece{wire::Track::kPlay, block}) last = std::max(last, arrival.last_at);
  }
  return last;
}

// A start's second block has as much parity as the one before. That will do if it is three standard
// deviations more than this line loses. Losses that come in runs vary more.
bool Reception::may_need_repair(const Arrival* before) const {
  if (lost_ <= kNoLoss) return false;
  if (before == nullptr) return true;
  const double groups = std::ceil(before->packets / static_cast<double>(transport::kGroupRows));
  const double parity = (before->highest + 1 - before->packets) / groups;
  const double lost = std::max(kUsualLoss, in_holes_ / expected_) * before->packets / groups;
  const double run = holes_ > 0 ? in_holes_ / holes_ : 1;
  return parity < lost + 3 * std::sqrt(lost * (2 * run - 1));
}

// A train arrives all at once, so the first one has taken no time and does not count.
std::optional<Duration> Reception::forecast(Time now, BlockIndex block) const {
  const Arrival* own = find(block);
  const Arrival* before = find(block - 1);
  // A slow flow pauses as long between blocks as it does within them.
  const Time resumed_at = own != nullptr ? own->first_at : now;
  if (before != nullptr && before->last_at + kOneFlow + before->longest_pause < resumed_at) {
    before = nullptr;
  }
  const Arrival* first = before != nullptr ? before : own;
  if (first == nullptr) return std::nullopt;
  const int come = (before != nullptr ? before->count : 0) + (own != nullptr ? own->count : 0);
  if (come == first->in_first_train) return std::nullopt;
  const Seconds each = to_seconds(now - first->first_at) / (come - first->in_first_train);
  if (own == nullptr) return to_duration(each * kMostGrowth * first->packets);
  // The last train may wait as long as any has, and on a line that loses packets need repair too.
  return to_duration(each * std::max(1, own->packets - own->count)) +
         std::max(first->longest_pause, own->longest_pause) +
         (may_need_repair(before) ? kRepair : 0ms);
}

}  // namespace kvod::box
