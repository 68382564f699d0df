#pragma once

#include <chrono>

namespace kvod {

// A node's own monotonic clock. No two nodes' clocks need agree, and only shells read one.
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Time kNever = Time::max();

// Film positions, and clock times where they are added to film positions.
using Seconds = double;

constexpr Seconds to_seconds(Duration duration) {
  return std::chrono::duration<Seconds>(duration).count();
}
constexpr Seconds to_seconds(Time time) { return to_seconds(time.time_since_epoch()); }

// Rounds up, so that a timer set for the result never fires early.
constexpr Duration to_duration(Seconds seconds) {
  return std::chrono::ceil<Duration>(std::chrono::duration<Seconds>(seconds));
}
// Saturates, since a peer may name any time.
constexpr Time to_time(Seconds seconds) {
  constexpr Time kLongAgo(Duration::min() / 2);  // any clock's reading can be taken from it
  if (seconds >= to_seconds(kNever)) return kNever;
  if (seconds <= to_seconds(kLongAgo)) return kLongAgo;
  // The way back rounds too, and logic that is woken must not find its deadline still ahead.
  Time time(to_duration(seconds));
  while (to_seconds(time) < seconds) time += Duration(1);
  return time;
}

}  // namespace kvod
