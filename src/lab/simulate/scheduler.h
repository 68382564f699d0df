#pragma once

#include <algorithm>
#include <functional>

#include "base/core/due_queue.h"

namespace kvod::lab::simulate {

// The world's true time, which starts at zero and which no node can read. Tasks run in order of
// time, and those of one time in the order in which they were added.
class Scheduler {
 public:
  using Task = std::function<void()>;

  Time now() const { return now_; }
  Seconds seconds() const { return to_seconds(now_); }

  void at(Time when, Task task) { tasks_.add(std::max(when, now_), std::move(task)); }
  void after(Duration delay, Task task) { at(now_ + delay, std::move(task)); }

  void run_until(Time end) {
    while (tasks_.next() < end) {
      now_ = tasks_.next();
      tasks_.take()();
    }
    now_ = end;
  }

 private:
  Time now_{};
  DueQueue<Task> tasks_;
};

}  // namespace kvod::lab::simulate
