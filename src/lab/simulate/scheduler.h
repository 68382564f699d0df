#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

#include "core/time.h"

namespace kvod::lab::simulate {

// The world's true time, which starts at zero and which no node can read. Tasks run in order of
// time, and those of one time in the order in which they were added.
class Scheduler {
 public:
  using Task = std::function<void()>;

  Time now() const { return now_; }
  Seconds seconds() const { return to_seconds(now_); }

  void at(Time when, Task task) {
    entries_.push_back({std::max(when, now_), added_++, std::move(task)});
    std::ranges::push_heap(entries_, Later());
  }
  void after(Duration delay, Task task) { at(now_ + delay, std::move(task)); }

  void run_until(Time end) {
    while (!entries_.empty() && entries_.front().when < end) {
      std::ranges::pop_heap(entries_, Later());
      const Entry entry = std::move(entries_.back());
      entries_.pop_back();
      now_ = entry.when;
      entry.task();
    }
    now_ = end;
  }

 private:
  struct Entry {
    Time when;
    std::uint64_t order;
    Task task;
  };
  struct Later {
    bool operator()(const Entry& a, const Entry& b) const {
      return a.when != b.when ? a.when > b.when : a.order > b.order;
    }
  };

  Time now_{};
  std::uint64_t added_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace kvod::lab::simulate
