#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "core/time.h"

namespace kvod::lab {

// The most bytes that arrived within 100 ms. The window moves in steps of 10 ms, so the figure is
// never too high, and misses at most one step. Arrivals may be told out of order by up to 2.5 s,
// as when a busy host reads several sockets; any that are later still are left out.
class LineMeter {
 public:
  void add(Time arrived, std::size_t bytes) {
    const std::int64_t step = arrived.time_since_epoch() / kStep;
    for (int expired = 0; oldest_ + kKept <= step && expired < kKept; ++expired) {
      peak_ = std::max(peak_, window_from(oldest_));
      steps_[oldest_++ % kKept] = 0;
    }
    oldest_ = std::max(oldest_, step - kKept + 1);
    if (step >= oldest_) steps_[step % kKept] += bytes;
  }

  double peak_bytes_per_s() const {
    std::uint32_t peak = peak_;
    for (int age = 0; age < kKept; ++age) peak = std::max(peak, window_from(oldest_ + age));
    return peak / to_seconds(kWindow * kStep);
  }

 private:
  static constexpr Duration kStep = std::chrono::milliseconds(10);
  static constexpr int kWindow = 10;
  static constexpr int kKept = 256;

  // The fullest window starts with an arrival, so no other need be summed.
  std::uint32_t window_from(std::int64_t first) const {
    std::uint32_t bytes = 0;
    if (steps_[first % kKept] == 0) return bytes;
    for (std::int64_t step = first; step < std::min(first + kWindow, oldest_ + kKept); ++step) {
      bytes += steps_[step % kKept];
    }
    return bytes;
  }

  std::array<std::uint32_t, kKept> steps_{};
  std::int64_t oldest_ = 0;
  std::uint32_t peak_ = 0;
};

}  // namespace kvod::lab
