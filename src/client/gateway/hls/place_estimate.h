#pragma once

#include <optional>

#include "base/core/time.h"

namespace kvod::gateway::hls {

// Where an HLS player's picture is. One that sends CMCD says how much it holds. Any other is taken
// to be at the earliest place that is possible, and the clock only judges whether it has finished.
class PlaceEstimate {
 public:
  PlaceEstimate(Time now, Seconds start)
      : start_(start),
        place_(start),
        reached_at_(now),
        moved_at_(now),
        likely_(start),
        delivered_(start),
        last_asked_(start) {}

  void asked(Time now, Seconds from, std::optional<Seconds> buffered);
  // A player with no reports has surely got that far, at that time or later.
  void has_passed(Seconds place, Time at);
  void delivered(Time now, Seconds until, bool is_last);
  // It has stopped asking. If it is still connected it has probably paused, and filled its buffer.
  void went_quiet(bool connected);
  void hung_up(Time now);
  void is_at(Time now, Seconds place, Seconds length);  // by its own account

  Seconds place() const { return place_; }
  // A pause must not move this, or the place would outrank what another screen has saved since.
  Time reached_at() const { return reached_at_; }
  bool reports() const { return reports_; }
  bool has_played() const { return has_played_; }  // for certain, since its first request
  // It has fetched the last segment, and has stayed for as long as what it then held.
  bool has_finished(Time now) const { return now >= finishes_at_; }
  bool is_in_last_moments(Time now) const;  // to leave now is to have finished

 private:
  void hear(Time now, Duration silence);
  void move_to(Time now, Seconds place);
  void play_until(Time now);

  Seconds start_;
  Seconds place_;
  Time reached_at_;
  Time moved_at_;   // when it was told
  Seconds likely_;  // if it has not paused
  Seconds delivered_;
  Seconds last_asked_;
  Time delivered_at_;
  std::optional<Time> playing_since_;
  Seconds stepped_back_ = 0;  // for a buffer that it may not have
  bool reports_ = false;
  std::optional<Seconds> first_asked_;
  std::optional<Time> heard_at_;  // its last report
  Time old_news_until_;
  bool has_played_ = false;
  bool looks_paused_ = false;
  Time finishes_at_ = kNever;
};

}  // namespace kvod::gateway::hls
