#include "service/capacity/budget.h"

#include <algorithm>
#include <cmath>

#include "base/core/error.h"

namespace kvod::capacity {
namespace {

constexpr double kHeadroom = 0.01;
constexpr Rate kLeastHeadroom = from_streams(0.5);
// A square root is most of a tiny budget, so headroom takes only half of what is beyond this.
constexpr Rate kLeastUseful = from_streams(4);
constexpr Rate kRounding = from_streams(1e-6);

// The standard deviation of so much demand, if it comes at random, a stream at a time.
Rate deviation_of(Rate demand) { return from_streams(std::sqrt(to_streams(demand))); }

}  // namespace

void Budget::advance(Time now) {
  lasting_.advance(now);
  starts_.advance(now);
}

bool Budget::admits(Priority priority, Rate before) const {
  // What a failure has missed is leased again beside the streams that go on, for a few seconds.
  const Rate catching_up =
      priority == Priority::kFailover ? (headroom() - kLeastHeadroom) / 2 : Rate{};
  return reserved() <= std::max(before, ceiling(priority) + catching_up) + kRounding;
}

bool Budget::is_overdrawn() const { return reserved() + starting() > streams_ + kRounding; }

Rate Budget::unleased() const {
  return std::min(streams_ - reserved(), most_starting_) - starting();
}

// A tiny node that is full has no more than its headroom, and must still be able to start.
bool Budget::can_start(StartRate rate) const {
  return unleased() >= std::min(rate.least, headroom()) - kRounding;
}

Lease Budget::hold_start(StartRate rate) { return starts_.book({start_rate(rate.most)}); }

Rate Budget::start_rate(Rate most) const {
  return from_streams(std::floor(to_streams(std::clamp(unleased(), Rate{}, most)) * 100) / 100);
}

Start Budget::start(Time now, ByteCount film, StartRate wanted) {
  ensure(can_start(wanted), "a start is leased only from what is free");
  const Rate rate = start_rate(wanted.most);
  const Time until = now + to_duration(film / rate);
  starts_.book({rate, now, until}).let_run();
  return {rate, until};
}

// Demand for controls is Poisson, so a small node needs a larger share for the same odds.
Rate Budget::pool_of(Rate streams) const {
  const Rate unharmed = std::max(Rate{}, streams);
  return std::max(unharmed * margins_.pool, deviation_of(unharmed) / 2);
}

Rate Budget::headroom() const {
  const Rate for_chance =
      std::min(margins_.headroom * deviation_of(streams_), (streams_ - kLeastUseful) / 2);
  return std::max({kLeastHeadroom, kHeadroom * streams_, for_chance});
}

Rate Budget::most_kept() const { return (streams_ - headroom()) / 2; }

Rate Budget::ceiling(Priority priority) const {
  const Rate usable = streams_ - headroom();
  if (priority == Priority::kFailover) return usable;
  const Rate unharmed = usable - for_failure_;
  // With no room for a failure to fall back on, those who have paused need their own.
  if (priority == Priority::kControl) {
    return std::min(unharmed + yielding_, usable - std::min(for_paused_, most_kept()));
  }
  return unharmed - pool() - for_paused_ - for_absent_;
}

}  // namespace kvod::capacity
