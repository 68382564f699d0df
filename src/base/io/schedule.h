#pragma once

#include <functional>

#include "base/core/due_queue.h"
#include "base/io/loop.h"

namespace kvod::io {

// Items that wait for their time, all on one timer. Those with equal times keep their order.
template <typename Item>
class Schedule {
 public:
  Schedule(Loop& loop, std::function<void(Time, Item&)> release)
      : release_(std::move(release)), timer_(loop, [this](Time now) { release_due(now); }) {}

  void add(Time at, Item item) {
    items_.add(at, std::move(item));
    timer_.set(items_.next());
  }

  void release_due(Time due) {
    while (!items_.empty() && items_.next() <= due) {
      Item item = items_.take();
      release_(due, item);
    }
    timer_.set(items_.next());
  }

  Time next() const { return items_.next(); }

 private:
  std::function<void(Time, Item&)> release_;
  DueQueue<Item> items_;
  Timer timer_;
};

}  // namespace kvod::io
