#pragma once

#include "base/core/units.h"
#include "service/sharing/streams.h"

// How much of one title a box's line can carry at once. See journal/slow-lines.md.
namespace kvod::sharing {

// On less, a jump's first pictures take so long to come that the old picture often runs dry.
constexpr Rate least_line_for(Rate title) { return 1.5 * title; }

// The streams that the box may ride at one time. Each further one needs room for its repair too.
constexpr int most_rides_on(Rate line, Rate title) {
  const double further = (line - least_line_for(title)) / (1.125 * title);
  return 1 + static_cast<int>(std::clamp<double>(further, 0, kMostRides - 1));
}

// The multicast groups that it may hear at one time. A group never waits for a line, and takes
// nearly twice its title's rate while it catches up. It also flows on after the box has jumped, so
// a line that has no room for a second stream hears none.
inline constexpr int kMostGroups = 4;
constexpr int most_groups_on(Rate line, Rate title) {
  if (most_rides_on(line, title) == 1) return 0;
  return static_cast<int>(std::min<double>(line / (2 * title), kMostGroups));
}

}  // namespace kvod::sharing
