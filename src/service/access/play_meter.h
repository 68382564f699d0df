#pragma once

#include <optional>

#include "base/core/time.h"
#include "protocol/wire/session.pb.h"
#include "service/store/session_report.h"

namespace kvod::access {

// What a node knows of one session at first hand: the film that it has sent, and whether the screen
// plays. The film sent is the time for which play was granted, but no more than has left the node.
class PlayMeter {
 public:
  // A session that takes more film than this with no sign of play counts as playing. A paused
  // hls.js fills 60 MB, which is 80 s at 6 Mbit/s.
  static constexpr std::chrono::seconds kLongestRefill{90};

  // A box that is trying this node plays at another, which counts that film. Its word for this is
  // taken for no longer in all, since a modified box could say so for ever.
  static constexpr Duration kMostElsewhere = std::chrono::seconds(10);

  // The node has granted a command of this mode.
  void feed(Time now, wire::Mode mode);
  // The Want reached the node at `arrived`.
  void hear(Time now, store::Date arrived, const wire::Want& want);

  // Call it before `hear` and `keep_only`. Play that has no film by then is never billed.
  void count_film(Seconds film) { left_ += to_duration(film); }
  // At a command the box holds only this much. What it has dropped will never be played, so that
  // must not be billed for a later time in which no film comes.
  void keep_only(Time now, Seconds film);
  // The box is back from another node, which has counted the time since its last Want here.
  void begin_stay(Time now);

  Duration sent(Time now) const;  // in this stay
  const std::optional<store::Play>& play() const { return play_; }

 private:
  void write_off_starved_time(Time now);
  Duration played(Time now) const;
  Duration played_here(Time now) const;
  Duration fed(Time now) const;

  wire::Mode mode_ = wire::PAUSE;
  Time mode_since_{};
  Duration played_{};  // until `mode_since_`, like the next
  Duration fed_{};     // scans too
  Duration fed_at_last_sign_{};
  Duration played_at_last_want_{};
  Duration elsewhere_{};
  Duration left_{};
  Duration starved_{};  // of `played_`, with no film
  Duration earlier_stays_{};
  std::optional<store::Play> play_;
};

}  // namespace kvod::access
