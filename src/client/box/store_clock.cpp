#include "client/box/store_clock.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestSleep = 100ms;  // less may be only a delay in reading the clocks
// Taking the way back for longer than it was makes every act seem newer than it is.
constexpr Duration kLongestWayBack = 1250ms;
constexpr Duration kSlowWayThere = 1s;  // a node takes a quicker save with no allowance
constexpr Duration kLongestRoundTrip = 15s;
constexpr int kWorstDrift = 10;  // no box's clock gains one part in so many

}  // namespace

StoreClock::StoreClock(Time now, std::int64_t date_ms, std::function<Duration()> time_asleep)
    : time_asleep_(std::move(time_asleep)),
      asleep_(time_asleep_ ? time_asleep_() : Duration()),
      began_at_(now),
      told_at_(now),
      told_ms_(date_ms) {}

bool StoreClock::notice_sleep(Time now) {
  const Duration length = time_asleep_ ? time_asleep_() - asleep_ : Duration();
  if (length < kShortestSleep) return false;
  asleep_ += length;
  sleeps_.push_back({now, length});
  return true;
}

// If this round trip was unlike the next, that save is refused too, and brings another correction.
void StoreClock::correct(Time now, Time sent, std::int64_t date_ms) {
  const Duration round_trip = now - std::clamp(sent, now - kLongestRoundTrip, now);
  const Duration way_back = std::min(round_trip / 2, kLongestWayBack);
  told_at_ = now;
  told_ms_ = possible_date(date_ms) + way_back / 1ms;
  const Duration way_there = round_trip - way_back;
  slow_way_there_ = way_there > kSlowWayThere ? way_there : Duration();
  if (!pinned_) return;
  // What neither drift nor the line explains is a step back of the store's clock. The old date
  // would then outrank the acts of other screens since.
  const Duration explained = (age(now) - age(pinned_->at)) / kWorstDrift + 2 * kLongestWayBack;
  if (pinned_->date_ms > date_of(pinned_->at) + explained / 1ms) pinned_.reset();
}

Duration StoreClock::age(Time at) const {
  Duration age = at - began_at_;
  for (const Sleep& sleep : sleeps_) {
    if (sleep.woke <= at) age += sleep.length;
  }
  return age;
}

std::int64_t StoreClock::date_of(Time at) const {
  return told_ms_ + (age(at) - age(told_at_)) / 1ms;
}

std::int64_t StoreClock::date_of_act(Time at) const {
  return pinned_ && pinned_->at == at ? pinned_->date_ms : date_of(at);
}

std::int64_t StoreClock::date_of_arrival(Time now) const {
  return date_of(now) + slow_way_there_ / 1ms;
}

}  // namespace kvod::box
