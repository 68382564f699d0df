#pragma once

#include <algorithm>

#include "base/core/time.h"

namespace kvod::box {

// How much sooner than usual a box must wake for a promise of time. A box whose processor is short
// runs its timers late, and one that has lately been late will be so again.
class TimerMargin {
 public:
  // A timer has run so long after its time.
  void note(Time now, Duration late) {
    const Duration needed = std::min(kForWorse * late, kMost);
    if (late < kUsual || needed < at(now)) return;
    margin_ = needed;
    until_ = now + kRemembered;
  }

  Duration at(Time now) const { return now < until_ ? margin_ : Duration::zero(); }

 private:
  // The fixed margins cover this four times over.
  static constexpr Duration kUsual = std::chrono::milliseconds(50);
  static constexpr int kForWorse = 4;
  // A scan must still have time for one picture before it names a gap.
  static constexpr Duration kMost = std::chrono::milliseconds(1200);
  static constexpr Duration kRemembered = std::chrono::seconds(30);

  Duration margin_{};
  Time until_ = Time::min();
};

}  // namespace kvod::box
