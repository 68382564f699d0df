#pragma once

#include <limits>

#include "base/core/time.h"

namespace kvod::flash {

// How many viewers a drive may serve. It falls at once to what the drive has been measured to
// deliver, and rises slowly, since each trial that fails sends viewers to the servers in a hurry.
class SpeedLimit {
 public:
  static constexpr double kNone = std::numeric_limits<double>::infinity();

  // `measured` is in streams, and kNone while the drive keeps up. It is serving `viewers` now.
  void review(Time now, double measured, double viewers);
  double viewers() const { return limit_; }

 private:
  double limit_ = kNone;
  Time calm_since_;
};

}  // namespace kvod::flash
