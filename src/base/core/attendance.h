#pragma once

#include <cstdint>

namespace kvod {

// Whether a viewer is known to have been at the screen when its picture reached a place.
enum class Attendance : std::uint8_t {
  kAttended,
  kAskedEarlier,  // by a key that came late, so the viewer may have gone since
  kUnattended,    // the box got there by itself
};

}  // namespace kvod
