#pragma once

#include "client/gateway/hls/exchange.h"
#include "client/gateway/player_session.h"

namespace kvod::gateway::hls {

// Reads from an HLS player's requests where its picture is, and tells its session. A page with
// report.js says where, and CMCD says how much the player holds. Any other player is taken to be at
// the earliest place that its fetches allow.
class Tracker {
 public:
  // Keeps the references.
  Tracker(Time now, const Timeline& timeline, FrameIndex start, PlayerSession& session);

  void is_sent_to(Seconds start);  // by the master playlist

  // These three are about segments of the picture.
  void jumped(Time now, const Request& request);  // the first, or one that follows no other
  void asked(Time now, const Request& request, SegmentIndex first_lacking);
  void given(Time now, const Request& request, std::size_t bytes);

  void given_other_part();  // a key, sound or a key frame

  void hear(Time now, const PageReport& report);
  void is_there(Time now);
  // Whether a player with CMCD has the film's last segment, and has yet to play that far.
  bool plays_out(Time now) const { return now < ends_at_ && ends_at_ != kNever; }
  void fell_silent() { ends_at_ = kNever; }
  void lost_sight();  // another gateway may get some of its requests

  Seconds picture() const { return picture_; }

 private:
  enum class Course : std::uint8_t { kCameBack, kSentOff, kUnderWay, kOutOfSight };
  enum class Source : std::uint8_t { kFetches, kCmcd, kPage };  // each better than the last

  void begin(Time now, const Request& request);
  void name_estimate(Seconds place, bool finished, Time at);

  const Timeline& timeline_;
  Segments segments_;
  PlayerSession& session_;
  PlayerBuffer buffer_;
  Course course_ = Course::kCameBack;
  Source source_ = Source::kFetches;
  Seconds picture_;
  Time moved_at_;          // when the picture was last heard to have moved
  Time ends_at_ = kNever;  // when a player with CMCD will have played the last of what it holds
};

}  // namespace kvod::gateway::hls
