#pragma once

#include <map>

#include "client/gateway/hls/playlist.h"

namespace kvod::gateway::hls {

inline constexpr SegmentIndex kMostInFlight = 2;  // beside the one that a player needs next

// How far a player has asked in each of its playlists.
class Cursors {
 public:
  // Of a request for pictures. A player that goes on in another variant does not seek, and nor does
  // one that reads several side by side.
  bool is_seek(const Resource& segment) const;
  void note(Time now, const Resource& segment);

  // The earliest and the furthest segment that comes next in a playlist which it still reads.
  std::optional<std::pair<SegmentIndex, SegmentIndex>> span() const;

 private:
  struct Cursor {
    SegmentIndex next = 0;
    Time asked_at;
  };

  bool is_in_use(const Cursor& cursor) const;

  std::map<std::pair<Rendition, VariantIndex>, Cursor> cursors_;
  std::optional<SegmentIndex> next_picture_;  // in whichever variant
  Time asked_at_;
};

}  // namespace kvod::gateway::hls
