#pragma once

#include <cstdint>

#include "base/io/loop.h"

namespace kvod::lab {

inline Seconds unix_now() {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch());
}

// A run begins on a whole second of the calendar, which is all that its processes need agree on.
// Each reads the calendar once, and goes by its own steady clock from then on.
inline Time origin_of(std::int64_t start_unix_s) {
  return io::Loop::now() + to_duration(static_cast<Seconds>(start_unix_s) - unix_now());
}

inline std::int64_t start_in(Seconds wait) {
  return static_cast<std::int64_t>(unix_now() + wait) + 1;
}

}  // namespace kvod::lab
