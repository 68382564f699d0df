#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "core/time.h"

namespace kvod::lab {

// The most bytes that arrived within 100 ms. The window moves in steps of 10 ms, so the figure is
// never too high, and misses at most one step.
class LineMeter {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(100);

  void add(Time now, std::size_t bytes) {
    const std::int64_t step = std::max(newest_, now.time_since_epoch() / (kWindow / kSteps));
    for (newest_ = std::max(newest_, step - kSteps); newest_ < step;) {
      std::size_t& expired = steps_[++newest_ % kSteps];
      in_window_ -= expired;
      expired = 0;
    }
    steps_[step % kSteps] += bytes;
    in_window_ += bytes;
    peak_ = std::max(peak_, in_window_);
  }

  double peak_bytes_per_s() const { return static_cast<double>(peak_) / to_seconds(kWindow); }

 private:
  static constexpr std::int64_t kSteps = 10;

  std::array<std::size_t, kSteps> steps_{};
  std::int64_t newest_ = 0;
  std::size_t in_window_ = 0;
  std::size_t peak_ = 0;
};

}  // namespace kvod::lab
