#pragma once

#include <optional>

#include "base/core/time.h"

namespace kvod::gateway::hls {

// Where an HLS player's picture is. One that sends CMCD says how much it holds. For any other it
// is worked out from what it fetches, and errs toward earlier.
class PlaceEstimate {
 public:
  explicit PlaceEstimate(Seconds start = 0) : start_(start), place_(start), delivered_(start) {}

  void asked(Time now, std::optional<Seconds> buffered);
  void delivered(Time now, Seconds until);
  // It has stopped asking. If it is still connected it has probably paused, and filled its buffer.
  void went_quiet(bool connected);

  Seconds place() const { return place_; }

 private:
  void play_until(Time now);

  Seconds start_;
  Seconds place_;
  Seconds delivered_;
  std::optional<Time> playing_since_;
  bool reports_ = false;
};

}  // namespace kvod::gateway::hls
