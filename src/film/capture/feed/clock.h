#pragma once

#include "film/media/ts/frame.h"

// MPEG-TS counts time in 33 bits, and so starts again every 26.5 hours. A recorder never unwraps
// that clock, since two recorders that began at different times would count its laps differently.
namespace kvod::capture {

using media::ts::Ticks;
using media::ts::to_ticks;

inline constexpr Ticks kLap = Ticks{1} << 33;

constexpr Ticks wrap(Ticks time) { return time & (kLap - 1); }
// The shorter way round.
constexpr Ticks ticks_between(Ticks from, Ticks to) {
  return wrap(to - from + kLap / 2) - kLap / 2;
}
constexpr Seconds seconds_of(Ticks ticks) {
  return static_cast<Seconds>(ticks) / media::ts::kTicksPerSecond;
}

// How a recorder came by a picture.
struct Reception {
  Date listening_since;
  std::int64_t run = 0;  // counts the jumps of the clock. ClockRuns gives it, and the next two
  Date run_since;
  Seconds most_delay = 0;  // by which it may have been held up on its way, or in this recorder
};

inline Date after(Date date, Seconds time) { return date + to_date(time).time_since_epoch(); }

}  // namespace kvod::capture
