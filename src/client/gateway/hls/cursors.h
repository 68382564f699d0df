#pragma once

#include <map>

#include "client/gateway/hls/playlist.h"

namespace kvod::gateway::hls {

inline constexpr SegmentIndex kMostInFlight = 2;  // beside the one that a player needs next

// How far a player has asked in each of its playlists.
class Cursors {
 public:
  enum class Step : std::uint8_t { kGoesOn, kSeeks };

  // `shown` is the earliest segment that the player's picture may be in.
  Step note(Time now, const Resource& segment, SegmentIndex shown);

  // For a new session, which has been asked for nothing. A seek is still told from going on.
  void forget_playlists() { cursors_.clear(); }

  // The earliest and the furthest segment that comes next in a playlist which it still reads.
  std::optional<std::pair<SegmentIndex, SegmentIndex>> span() const;

 private:
  struct Cursor {
    SegmentIndex next = 0;
    Time asked_at;
  };

  bool is_seek(const Resource& segment, SegmentIndex shown) const;
  bool is_in_use(const Cursor& cursor) const;

  std::map<std::pair<Rendition, VariantIndex>, Cursor> cursors_;
  std::optional<Resource> last_picture_;  // in whichever variant
  Time asked_at_;
};

}  // namespace kvod::gateway::hls
