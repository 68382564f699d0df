#include "client/gateway/hls/cursors.h"

namespace kvod::gateway::hls {

bool Cursors::is_in_use(const Cursor& cursor) const {
  constexpr Duration kPlaylistInUse = std::chrono::seconds(10);
  return cursor.asked_at + kPlaylistInUse >= asked_at_;
}

bool Cursors::is_seek(const Resource& segment) const {
  const auto follows = [&](SegmentIndex next) {
    return std::abs(segment.segment - next) <= kMostInFlight;
  };
  if (next_picture_ && follows(*next_picture_)) return false;
  const auto own = cursors_.find({kMainRendition, segment.variant});
  return own == cursors_.end() || !is_in_use(own->second) || !follows(own->second.next);
}

void Cursors::note(Time now, const Resource& segment) {
  if (segment.rendition == kMainRendition) {
    if (is_seek(segment)) {
      std::erase_if(cursors_, [](const auto& each) { return each.first.first == kMainRendition; });
    }
    next_picture_ = segment.segment + 1;
  }
  cursors_[{segment.rendition, segment.variant}] = {segment.segment + 1, now};
  asked_at_ = now;
}

std::optional<std::pair<SegmentIndex, SegmentIndex>> Cursors::span() const {
  std::optional<std::pair<SegmentIndex, SegmentIndex>> span;
  for (const auto& [playlist, cursor] : cursors_) {
    if (!is_in_use(cursor)) continue;
    const auto [earliest, furthest] = span.value_or(std::pair(cursor.next, cursor.next));
    span = {std::min(earliest, cursor.next), std::max(furthest, cursor.next)};
  }
  return span;
}

}  // namespace kvod::gateway::hls
