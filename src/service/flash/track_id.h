#pragma once

#include <compare>

#include "base/core/title.h"

namespace kvod::flash {

// What a drive keeps whole or not at all.
struct TrackId {
  TitleId title{};
  Track track = Track::kPlay;

  auto operator<=>(const TrackId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const TrackId& id) {
    return Hash::combine(std::move(hash), id.title, id.track);
  }
};

// What a track is taken to need until it has been measured. A key frame weighs about five others.
inline ByteCount usual_size(const Title& title, Track track) {
  const Timeline& timeline = title.timeline;
  constexpr double kKeyFrameWeight = 5;
  const double share = kKeyFrameWeight / (kKeyFrameWeight + timeline.frames_per_block - 1);
  return bytes_in(timeline.length(), title.rate) * (track == Track::kScan ? share : 1);
}

}  // namespace kvod::flash
