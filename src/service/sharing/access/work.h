#pragma once

#include <algorithm>
#include <cstdint>

#include "base/core/time.h"

namespace kvod::sharing {

// Counts what a node's one thread does for its policy, in pieces: a source, a stream or a run of
// blocks that is handled. It needs no clock, so a simulation sees what a real node would.
class Work {
 public:
  // About what so many pieces take.
  static constexpr Duration time_for(std::size_t pieces) {
    return std::chrono::nanoseconds(20) * static_cast<std::int64_t>(pieces);
  }

  void begin_turn() { done_ = share_from_ = 0; }
  void begin_share() { share_from_ = done_; }
  void add(std::size_t pieces) { most_ = std::max(most_, done_ += pieces); }
  // What can wait must then do so, until beacons, links and film have had their turn.
  bool is_spent() const { return time_for(done_ - share_from_) >= std::chrono::milliseconds(5); }

  // A rush is far more requests than a storm of controls brings, as when a peer's viewers land.
  // It lasts on for a time in proportion to its size, in which their first film is sent.
  void count_request(Time now) {
    served_by_ = std::min(std::max(served_by_, now) + kEachRequest, now + kLongestRush);
  }
  bool is_rushed(Time now) const { return served_by_ > now + kFewestInARush * kEachRequest; }

  Duration longest_turn() const { return time_for(most_); }

 private:
  static constexpr Duration kEachRequest = std::chrono::milliseconds(1);
  static constexpr int kFewestInARush = 100;
  static constexpr Duration kLongestRush = std::chrono::seconds(1);

  Time served_by_{};  // if requests were served at the fastest rate that is no rush
  std::size_t done_ = 0;
  std::size_t share_from_ = 0;
  std::size_t most_ = 0;
};

}  // namespace kvod::sharing
