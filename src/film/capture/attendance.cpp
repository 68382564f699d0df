#include "film/capture/attendance.h"

#include "film/capture/accounts.h"
#include "film/capture/feed/clock.h"

namespace kvod::capture {
namespace {

constexpr Seconds kTimeToSignIn = 3;

// No title has such a name.
std::string claim_of(std::uint32_t recorder) { return fmt::format("\trecorder {}", recorder); }

}  // namespace

std::set<std::uint32_t> Attendance::find_absent(Orders& stored, std::span<const Order> orders) {
  if (!own_ || !own_->is_ours()) own_.emplace(site_.cluster.store, claim_of(site_.recorder));
  std::set<std::uint32_t> named;
  for (const Order& order : orders) {
    if (order.has_finished_ms()) continue;
    named.merge(holders_of(order));
  }
  std::erase_if(named, [&](std::uint32_t recorder) {
    return recorder == site_.recorder || stored.is_claimed(claim_of(recorder));
  });
  std::erase_if(missed_since_, [&](const auto& each) { return !named.contains(each.first); });
  const Date now = site_.date();
  std::set<std::uint32_t> absent;
  for (const std::uint32_t recorder : named) {
    const Date since = missed_since_.try_emplace(recorder, now).first->second;
    if (now > after(since, kTimeToSignIn)) absent.insert(recorder);
  }
  return absent;
}

}  // namespace kvod::capture
