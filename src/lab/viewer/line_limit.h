#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "base/core/time.h"

namespace kvod::lab {

// A box's line, which carries at most 8 streams (and at least 1 Mbit/s) over 100 ms, in steps of
// 10 ms. Arrivals may be told out of order by up to 2.5 s, as when a busy host reads several
// sockets; any that are later still are let through.
class LineLimit {
 public:
  explicit LineLimit(double stream_bytes_per_s)
      : capacity_(static_cast<std::size_t>(std::max(8 * stream_bytes_per_s, 125'000.0) *
                                           to_seconds(kWindow * kStep))) {}

  // Returns how many of `count` packets, each with that payload, do not fit.
  std::size_t carry(Time arrived, std::size_t count, std::size_t payload) {
    const std::int64_t step = arrived.time_since_epoch() / kStep + kKept;
    for (newest_ = std::max(newest_, step - kKept); newest_ < step;) steps_[++newest_ % kKept] = 0;
    if (step - kWindow < newest_ - kKept) return 0;
    std::size_t fullest = 0;
    for (std::int64_t last = step; last < step + kWindow && last <= newest_; ++last) {
      fullest = std::max(fullest, window_until(last));
    }
    const std::size_t carried = std::min(count, (capacity_ - fullest) / payload);
    steps_[step % kKept] += carried * payload;
    return count - carried;
  }

 private:
  static constexpr Duration kStep = std::chrono::milliseconds(10);
  static constexpr int kWindow = 10;
  static constexpr int kKept = 256;

  std::size_t window_until(std::int64_t last) const {
    std::size_t bytes = 0;
    for (int age = 0; age < kWindow; ++age) bytes += steps_[(last - age) % kKept];
    return bytes;
  }

  std::size_t capacity_;
  std::int64_t newest_ = 0;
  std::array<std::uint32_t, kKept> steps_{};
};

}  // namespace kvod::lab
