#pragma once

#include "base/core/time.h"

// The habits of a box that the planner, which runs no boxes, must charge for.
namespace kvod::box {

// Film in hand before play starts, if the next block has not begun to come: time for it to come
// and be repaired.
inline constexpr Seconds kCushion = 0.25;

// A neighborhood goes home spread over this time, and later each time that it goes wrong.
inline constexpr Seconds kSoonestHome = 2;
inline constexpr Seconds kLatestHome = 8;

}  // namespace kvod::box
