#pragma once

#include <cstdint>

namespace kvod::lab {

// Running totals, for showing progress.
struct Progress {
  std::int64_t watching = 0;
  std::uint64_t refusals = 0;
  std::uint64_t frames = 0;
  std::uint64_t gap_frames = 0;
  std::uint64_t stalls = 0;
};

}  // namespace kvod::lab
