#pragma once

#include <algorithm>

#include "base/core/time.h"
#include "base/core/units.h"

namespace kvod::flash {

// Keeps a drive's writes within 0.3 of its size in any day, for which the cheapest are rated. A
// third of that may go at once, as for a premiere, and the rest comes back evenly.
class WriteAllowance {
 public:
  static constexpr double kAtOnce = 0.1;
  static constexpr double kEachDay = 0.2;

  explicit WriteAllowance(ByteCount drive) : drive_(drive) {}

  // A track that is larger than all that may go at once waits for all of it.
  bool allows(Time now, ByteCount size) const {
    return owed(now) <= std::max(ByteCount{}, kAtOnce * drive_ - size);
  }
  // Gives back if `size` is negative.
  void spend(Time now, ByteCount size) { reset(now, std::max(ByteCount{}, owed(now) + size)); }
  void reset(Time then, ByteCount owed) {
    owed_ = owed;
    since_ = then;
  }
  // What has been spent and has not yet come back.
  ByteCount owed(Time now) const {
    constexpr Seconds kDay = 86'400;
    return std::max(ByteCount{}, owed_ - kEachDay * drive_ * to_seconds(now - since_) / kDay);
  }

 private:
  ByteCount drive_;
  ByteCount owed_;
  Time since_;
};

}  // namespace kvod::flash
