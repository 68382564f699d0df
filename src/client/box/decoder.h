#pragma once

#include "base/core/time.h"

namespace kvod::box {

// What lies between the library and the screen. Its owner names the frames that come out of it.
struct Decoder {
  Seconds delay = 0.3;    // how far ahead of the screen frames are handed over
  Seconds capacity = 2;   // the library waits rather than get further ahead than this
  bool has_clock = true;  // otherwise it takes frames as they come, and does not pace the library
};

}  // namespace kvod::box
