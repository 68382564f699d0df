#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/core/time.h"

namespace kvod {

// Items in order of time, and those of one time in the order in which they were added.
template <typename Item>
class DueQueue {
 public:
  void add(Time at, Item item) {
    heap_.push_back({at, added_++, std::move(item)});
    std::ranges::push_heap(heap_, later);
  }

  bool empty() const { return heap_.empty(); }
  Time next() const { return empty() ? kNever : heap_.front().at; }

  Item take() {
    std::ranges::pop_heap(heap_, later);
    Item item = std::move(heap_.back().item);
    heap_.pop_back();
    return item;
  }

 private:
  struct Entry {
    Time at;
    std::uint64_t order;
    Item item;
  };
  static constexpr auto later = [](const Entry& a, const Entry& b) {
    return a.at != b.at ? a.at > b.at : a.order > b.order;
  };

  std::vector<Entry> heap_;
  std::uint64_t added_ = 0;
};

}  // namespace kvod
