#pragma once

#include <algorithm>

#include "base/core/backoff.h"
#include "client/box/reception.h"

namespace kvod::box {

// Stops the film on a line that loses so much of it that the viewer gets nothing, since repair only
// adds to that line's load. After a rest, which grows each time, the line is tried again briefly.
class CircuitBreaker {
 public:
  // True if it trips. `suffering`: the viewer should have a moving picture, and has none.
  bool update(Time now, bool suffering, const Reception& reception) {
    const Duration passed = std::min(now - std::exchange(updated_at_, now), kLongestStep);
    if (resting()) return false;
    const bool lossy =
        reception.loss() >= kHopelessLoss && now < reception.last_at() + kLongestStep;
    harm_ = std::max(harm_ + (suffering && lossy ? passed : -passed / 2), Duration{});
    if (harm_ == Duration{}) trips_ = 0;
    if (harm_ < kTripsAt) return false;
    harm_ = kTripsAt - kTrial;
    rests_until_ = now + kRest.ceiling(trips_++);
    ++trips_in_all_;
    return true;
  }

  bool resting() const { return rests_until_ != kNever; }
  // It has tripped, and the line has not been sound for long since.
  bool on_trial() const { return trips_ > 0; }
  Time rests_until() const { return rests_until_; }
  void end_rest() { rests_until_ = kNever; }
  std::uint32_t trips() const { return trips_in_all_; }

 private:
  static constexpr double kHopelessLoss = 0.25;
  static constexpr Duration kTripsAt = std::chrono::seconds(5);
  static constexpr Duration kTrial = std::chrono::seconds(1);
  static constexpr Backoff kRest{std::chrono::seconds(3), std::chrono::seconds(24)};
  static constexpr Duration kLongestStep = std::chrono::seconds(1);

  Time updated_at_{};
  Duration harm_{};
  Time rests_until_ = kNever;
  int trips_ = 0;  // in a row
  std::uint32_t trips_in_all_ = 0;
};

}  // namespace kvod::box
