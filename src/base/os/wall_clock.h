#pragma once

#include <ctime>

#include "base/core/time.h"

namespace kvod::os {

// Converts a stamp of the kernel's. The two clocks differ by a constant until somebody sets the
// date. Readings that a preemption has parted are taken again.
inline Time from_wall_clock(timespec stamp) {
  using namespace std::chrono;
  for (;;) {
    const Time before = steady_clock::now();
    const Duration wall = system_clock::now().time_since_epoch();
    if (steady_clock::now() - before < 1ms) {
      return before - wall + seconds(stamp.tv_sec) + nanoseconds(stamp.tv_nsec);
    }
  }
}

}  // namespace kvod::os
