#pragma once

#include <atomic>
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

// Holds the work of any number of threads to a rate. Idle time earns no burst.
class Throttle {
 public:
  Throttle() = default;  // no limit
  Throttle(double bytes_per_s, std::stop_token stop)
      : seconds_per_byte_(1 / bytes_per_s), stop_(std::move(stop)) {}

  void set_rate(double bytes_per_s) { seconds_per_byte_ = 1 / bytes_per_s; }

  void wait_to_spend(std::size_t bytes) {
    std::unique_lock lock(mutex_);
    const Time start = std::max(free_at_, std::chrono::steady_clock::now());
    free_at_ = start + to_duration(static_cast<double>(bytes) * seconds_per_byte_);
    lock.unlock();
    rest_until(start, stop_);
  }

 private:
  std::atomic<double> seconds_per_byte_ = 0;
  std::stop_token stop_;
  std::mutex mutex_;
  Time free_at_;
};

}  // namespace kvod::replication
