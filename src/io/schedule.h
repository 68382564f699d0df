#pragma once

#include <algorithm>
#include <functional>
#include <tuple>
#include <vector>

#include "io/loop.h"

namespace kvod::io {

// Items that wait for their time, all on one timer. Those with equal times keep their order.
template <typename Item>
class Schedule {
 public:
  Schedule(Loop& loop, std::function<void(Time, Item&)> release)
      : release_(std::move(release)), timer_(loop, [this](Time now) { release_due(now); }) {}

  void add(Time at, Item item) {
    heap_.push_back({at, added_++, std::move(item)});
    std::ranges::push_heap(heap_, later);
    timer_.set(heap_.front().at);
  }

  void release_due(Time due) {
    while (!heap_.empty() && heap_.front().at <= due) {
      std::ranges::pop_heap(heap_, later);
      Item item = std::move(heap_.back().item);
      heap_.pop_back();
      release_(due, item);
    }
    timer_.set(heap_.empty() ? kNever : heap_.front().at);
  }

  template <typename Predicate>
  void cancel(Predicate matches) {
    if (std::erase_if(heap_, [&](const Entry& entry) { return matches(entry.item); }) > 0) {
      std::ranges::make_heap(heap_, later);
    }
  }

 private:
  struct Entry {
    Time at;
    std::uint64_t order;
    Item item;
  };
  static constexpr auto later = [](const Entry& a, const Entry& b) {
    return std::tie(a.at, a.order) > std::tie(b.at, b.order);
  };

  std::function<void(Time, Item&)> release_;
  std::vector<Entry> heap_;
  std::uint64_t added_ = 0;
  Timer timer_;
};

}  // namespace kvod::io
