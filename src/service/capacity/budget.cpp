#include "service/capacity/budget.h"

#include <algorithm>
#include <cmath>

#include "base/core/error.h"

namespace kvod::capacity {
namespace {

constexpr double kHeadroom = 0.01;
constexpr double kLeastHeadroom = 0.5;
// A square root is most of a tiny budget, so headroom takes only half of what is beyond this.
constexpr double kLeastUseful = 4;
constexpr double kRounding = 1e-6;

}  // namespace

void Budget::advance(Time now) {
  lasting_.advance(now);
  starts_.advance(now);
  standby_.advance(now);
}

bool Budget::admits(Priority priority, double before) const {
  // What a failure has missed is leased again beside the streams that go on, for a few seconds.
  const double catching_up =
      priority == Priority::kFailover ? (headroom() - kLeastHeadroom) / 2 : 0;
  const double most = std::min(ceiling(priority) + catching_up, allowance_.reserved);
  return reserved() <= std::max(before, most) + kRounding;
}

bool Budget::is_overdrawn() const { return reserved() + starting() > streams_ + kRounding; }

double Budget::unleased() const {
  return std::min(streams_, allowance_.with_starts) - reserved() - starting();
}

double Budget::affordable() const { return std::min(unleased(), allowance_.reserved - reserved()); }

// A tiny node that is full has no more than its headroom, and must still be able to start.
bool Budget::can_start(StartRate rate) const {
  return unleased() >= std::min(rate.least, headroom()) - kRounding;
}

Lease Budget::hold_start(StartRate rate) { return starts_.book({start_rate(rate.most)}); }

double Budget::start_rate(double most) const {
  return std::floor(std::clamp(unleased(), 0.0, most) * 100) / 100;
}

Start Budget::start(Time now, Seconds film, StartRate wanted) {
  ensure(can_start(wanted), "a start is leased only from what is free");
  const double rate = start_rate(wanted.most);
  const Time until = now + to_duration(film / rate);
  starts_.book({rate, now, until}).let_run();
  return {rate, until};
}

// Demand for controls is Poisson, so a small node needs a larger share for the same odds.
double Budget::pool_of(double streams) const {
  const double unharmed = std::max(0.0, streams);
  return std::max(unharmed * margins_.pool, std::sqrt(unharmed) / 2);
}

double Budget::headroom() const {
  const double for_chance =
      std::min(margins_.headroom * std::sqrt(streams_), (streams_ - kLeastUseful) / 2);
  return std::max({kLeastHeadroom, kHeadroom * streams_, for_chance});
}

double Budget::most_kept() const { return (streams_ - headroom()) / 2; }

double Budget::ceiling(Priority priority) const {
  const double usable = streams_ - headroom();
  if (priority == Priority::kFailover) return usable;
  const double unharmed = usable - for_failure_;
  // With no room for a failure to fall back on, those who have paused need their standby.
  const double standby = std::max(standby_.peak(), for_paused_);
  if (priority == Priority::kControl) {
    return std::min(unharmed + yielding_, usable - std::min(standby, most_kept()));
  }
  return unharmed - pool() - standby;
}

}  // namespace kvod::capacity
