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

  Duration longest_turn() const { return time_for(most_); }

 private:
  std::size_t done_ = 0;
  std::size_t share_from_ = 0;
  std::size_t most_ = 0;
};

}  // namespace kvod::sharing
