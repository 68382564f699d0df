#pragma once

#include <optional>

#include "base/core/time.h"

namespace kvod::gateway::hls {

// Where an HLS player's picture is. One that sends CMCD says how much it holds. For any other it
// is worked out from what it fetches, and errs toward earlier.
class PlaceEstimate {
 public:
  // The most that a player is taken to hold of a film that is offered at this rate.
  static Seconds deepest_buffer(double kbps);

  PlaceEstimate(Seconds start, Seconds deepest)
      : start_(start), deepest_(deepest), place_(start), delivered_(start) {}

  void asked(Time now, Seconds from, std::optional<Seconds> buffered);
  void delivered(Time now, Seconds until, bool is_last);
  // It has stopped asking. If it is still connected it has probably paused, and filled its buffer.
  void went_quiet(bool connected);
  void hung_up(Time now);
  void stopped_at(Time now, Seconds place, Seconds length);  // by its own account

  Seconds place() const { return place_; }
  // It has fetched the last segment, and has stayed for as long as what it then held.
  bool has_finished(Time now) const { return now >= finishes_at_; }

 private:
  void play_until(Time now);

  Seconds start_;
  Seconds deepest_;
  Seconds place_;
  Seconds delivered_;
  std::optional<Time> playing_since_;
  Seconds stepped_back_ = 0;  // for a buffer that it may not have
  bool reports_ = false;
  Seconds moved_to_ = 0;          // by its reports
  std::optional<Time> moved_at_;  // the same
  bool looks_paused_ = false;
  Time finishes_at_ = kNever;
};

}  // namespace kvod::gateway::hls
