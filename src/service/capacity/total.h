#pragma once

#include <cmath>
#include <cstdint>

#include "base/core/error.h"
#include "base/core/units.h"

namespace kvod::capacity {

// A sum of rates that come and go. It counts in whole units, so a rate that is taken out again
// leaves nothing behind, and the order of the changes makes no difference.
class Total {
 public:
  // `sign` is 1 to add the rate, and -1 to take out one that was added.
  void count(Rate rate, int sign) {
    units_ += sign * std::llround(to_streams(rate) * kUnitsPerStream);
    ensure(units_ >= 0, "no more is taken out of a total than was added");
  }
  Rate value() const { return from_streams(static_cast<double>(units_) / kUnitsPerStream); }

 private:
  static constexpr double kUnitsPerStream = 1e6;

  std::int64_t units_ = 0;
};

}  // namespace kvod::capacity
