#pragma once

#include <algorithm>
#include <deque>

#include "base/core/time.h"

namespace kvod::transport {

// The sum of what was added within the last `length`.
class SlidingWindow {
 public:
  explicit SlidingWindow(Duration length) : length_(length) {}

  void add(Time now, double amount) {
    sum_ = sum(now) + amount;
    if (entries_.empty() || entries_.back().expires != now + length_) {
      entries_.push_back({now + length_, 0});
    }
    entries_.back().amount += amount;
  }

  double sum(Time now) {
    for (; next_fall() <= now; entries_.pop_front()) sum_ -= entries_.front().amount;
    if (entries_.empty()) sum_ = 0;
    return sum_;
  }

  Time next_fall() const { return entries_.empty() ? kNever : entries_.front().expires; }

 private:
  struct Entry {
    Time expires;
    double amount;
  };

  Duration length_;
  std::deque<Entry> entries_;
  double sum_ = 0;
};

// Allows `rate` a second after a burst of `depth`. What is spent last may overdraw it.
class TokenBucket {
 public:
  TokenBucket(double rate, double depth) : rate_(rate), fill_time_(to_duration(depth / rate)) {}

  Time open_at() const { return empty_at_; }
  Time full_at() const { return empty_at_ + fill_time_; }
  void spend(Time now, double amount) {
    empty_at_ = std::max(empty_at_, now - fill_time_) + to_duration(amount / rate_);
  }

 private:
  double rate_;
  Duration fill_time_;
  Time empty_at_ = Time::min();
};

}  // namespace kvod::transport
