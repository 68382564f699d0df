#pragma once

#include <string_view>
#include <vector>

#include "client/gateway/hls/playlist.h"

namespace kvod::gateway::hls {

// The most that a player holds ahead of its picture. It stops fetching once it has both.
struct Capacity {
  Seconds length = 0;
  std::size_t bytes = 0;
  double kbit = 0;  // that it fills at the playlist's rate, if that is how it finds `length`

  // `kbps` is the rate that the playlist names.
  static Capacity of(std::string_view user_agent, double kbps);
  Capacity at_rate(double kbps) const;
};

// What a player has been given, and so how early its picture can be. A paused player fetches just
// as one that plays does, so only film that no longer fits in its buffer has surely been seen.
class PlayerBuffer {
 public:
  PlayerBuffer(Time now, const Segments& segments)
      : began_(now), segments_(segments), given_(segments.count()) {}

  void give(Time now, SegmentIndex segment, std::size_t bytes);
  // The picture was not at that place any sooner, unless that was in an earlier viewing.
  Time given_at(Seconds place) const;

  // For a player that may have all the film up to that segment.
  Seconds earliest_picture(SegmentIndex next, Capacity capacity) const;
  // A player that seeks into film which it holds asks for the segment after that film.
  Seconds earliest_target(SegmentIndex asked, Capacity capacity) const;

 private:
  struct Given {
    std::uint32_t bytes = 0;  // 0 unless it has been given
    float after_s = 0;
  };

  // A recording may be extended under its player.
  Given given(SegmentIndex segment) const {
    return segment < std::ssize(given_) ? given_[segment] : Given{};
  }

  Time began_;
  Segments segments_;
  std::vector<Given> given_;  // of each segment
};

}  // namespace kvod::gateway::hls
