#pragma once

#include <algorithm>
#include <cmath>

#include "base/core/time.h"

namespace kvod::transport {

// The longest that a process has lately been held up. One hold-up foretells the next, since the
// work that piled up meanwhile has yet to be done. So the figure rises at once, and fades slowly.
class Lateness {
 public:
  static constexpr Duration kMost = std::chrono::seconds(1);

  // `lag`: how long after its time a turn has come.
  void note(Time now, Duration lag) {
    peak_ = std::max(faded(now), std::min(lag, kMost));
    noted_at_ = now;
  }

  // Zero for a punctual process.
  Duration value() const { return std::max(peak_ - kPunctual, Duration::zero()); }

 private:
  // A loop's longest nap, and an ordinary turn.
  static constexpr Duration kPunctual = std::chrono::milliseconds(25);
  static constexpr Seconds kHalfLife = 1;

  Duration faded(Time now) const {
    return to_duration(to_seconds(peak_) * std::exp2(-to_seconds(now - noted_at_) / kHalfLife));
  }

  Duration peak_{};
  Time noted_at_{Duration::min() / 2};
};

}  // namespace kvod::transport
