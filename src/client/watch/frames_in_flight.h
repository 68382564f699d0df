#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <optional>

#include "base/core/ids.h"
#include "base/core/time.h"

namespace kvod::watch {

// A point in the MPEG-TS that `kvod watch` writes.
struct StreamPoint {
  std::int64_t bytes = std::numeric_limits<std::int64_t>::max();
  Seconds clock = std::numeric_limits<Seconds>::infinity();
};

// The frames that have been written, and may still lie in the pipe or in the player.
class FramesInFlight {
 public:
  void add(Time now, FrameIndex frame, StreamPoint start) {
    unseen_.push_back({frame, start, now});
  }

  void reader_is_at(StreamPoint reader) {
    constexpr Seconds kRounding = 0.001;
    while (!unseen_.empty() && unseen_.front().start.bytes < reader.bytes &&
           unseen_.front().start.clock < reader.clock + kRounding) {
      seen_ = unseen_.front().frame;
      unseen_.pop_front();
    }
  }

  std::optional<FrameIndex> seen() const { return seen_; }
  std::optional<FrameIndex> written() const {
    return unseen_.empty() ? seen_ : unseen_.back().frame;
  }
  // Where the picture stops if nothing more is written: a reader that keeps up shows all it has.
  std::optional<FrameIndex> stops_at(Time now) const {
    constexpr std::chrono::seconds kKeepsUp{1};
    return unseen_.empty() || now < unseen_.front().written_at + kKeepsUp ? written() : seen_;
  }

 private:
  struct Written {
    FrameIndex frame;
    StreamPoint start;
    Time written_at;
  };

  std::deque<Written> unseen_;
  std::optional<FrameIndex> seen_;
};

}  // namespace kvod::watch
