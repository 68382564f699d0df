#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/core/time.h"

namespace kvod::access {

// What viewers have suffered, by their boxes' word.
struct Harm {
  std::uint64_t stalls = 0;
  std::uint64_t gap_frames = 0;
  std::uint64_t line_failures = 0;  // a box gave its line a rest, as it loses too much

  void add(const Harm& more) {
    stalls += more.stalls;
    gap_frames += more.gap_frames;
    line_failures += more.line_failures;
  }
};

// A histogram of the times from an opening to its first picture, by the boxes' word.
struct StartTimes {
  static constexpr std::array<Seconds, 10> kBounds{0.1, 0.2, 0.3, 0.5, 0.75, 1, 2, 5, 10, 60};

  std::array<std::uint64_t, kBounds.size()> counts{};  // over the bound before, and within its own
  Seconds sum = 0;

  // No start counts for more than the last bound, so that one wild figure cannot drown the rest.
  void add(Seconds time) {
    time = std::min(time, kBounds.back());
    ++counts[std::ranges::lower_bound(kBounds, time) - kBounds.begin()];
    sum += time;
  }
  void add(const StartTimes& more) {
    std::ranges::transform(counts, more.counts, counts.begin(), std::plus{});
    sum += more.sum;
  }
};

// How some of a node's viewers have fared since it started.
struct Quality {
  std::size_t sessions = 0;  // now
  std::uint64_t refused = 0;
  Harm harm;
  StartTimes starts;
};

}  // namespace kvod::access
