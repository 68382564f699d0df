#pragma once

#include <algorithm>
#include <cstddef>

#include "service/sharing/line_fit.h"

namespace kvod::transport {

// What a box's line carries, and the trains that fit its queue. Sizes are in packets.
struct LineCapacity {
  static constexpr std::size_t kUsualQueue = 43;  // 64 KB. A longer train would save nothing
  static constexpr std::size_t kLeastQueue = 4;

  Rate rate = sharing::kUsualLine;  // of payload
  std::size_t queue = kUsualQueue;

  // Trains that follow each other closely leave the rest of the queue for a timer's tick.
  constexpr std::size_t close_train() const { return queue * 3 / 4; }
  // Private film always gets this many, whatever the box's groups take.
  constexpr std::size_t shortest_train() const { return std::clamp<std::size_t>(queue / 8, 1, 3); }
  // Several groups' trains may come together.
  constexpr std::size_t group_train() const {
    return std::max<std::size_t>(2, close_train() / sharing::kMostGroups);
  }
  constexpr std::size_t most_groups(Rate title) const {
    return std::min<std::size_t>(sharing::most_groups_on(rate, title),
                                 close_train() / group_train());
  }
  constexpr bool is_narrow() const { return rate < sharing::kUsualLine || queue < kUsualQueue; }

  bool operator==(const LineCapacity&) const = default;
};

}  // namespace kvod::transport
