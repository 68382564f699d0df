#pragma once

#include "base/core/timeline.h"

// The live edge, for the drivers that move pictures with no box. Times are from the run's start.
namespace kvod::lab {

inline Seconds furthest_position(const Timeline& timeline, Seconds t) {
  return timeline.time_of(timeline.last_playable(to_date(t)));
}

// How long a picture that is at `position` at `t` takes to reach the live edge, if that comes
// before the film's end.
inline std::optional<Seconds> time_to_live_edge(const Timeline& timeline, Seconds position,
                                                int speed, Seconds t) {
  if (speed <= 1) return std::nullopt;
  const Seconds time = std::max(0.0, timeline.live_edge(to_date(t)) - position) / (speed - 1);
  return position + speed * time < timeline.length() ? std::optional(time) : std::nullopt;
}

}  // namespace kvod::lab
