#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/core/time.h"

namespace kvod::replication {

// Unwinds background work when its thread is asked to stop.
struct Stopped {};

// Throws Stopped rather than sleep past a request to stop.
inline void rest_until(Time time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  if (stop.stop_requested()) throw Stopped();
}

// Holds work to a rate. Idle time earns no burst.
class Throttle {
 public:
  Throttle() = default;  // no limit
  Throttle(double bytes_per_s, std::stop_token stop)
      : seconds_per_byte_(1 / bytes_per_s), stop_(std::move(stop)) {}

  void wait_to_spend(std::size_t bytes) {
    const Time start = std::max(free_at_, std::chrono::steady_clock::now());
    free_at_ = start + to_duration(static_cast<double>(bytes) * seconds_per_byte_);
    rest_until(start, stop_);
  }

 private:
  double seconds_per_byte_ = 0;
  std::stop_token stop_;
  Time free_at_;
};

}  // namespace kvod::replication
