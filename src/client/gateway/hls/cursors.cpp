#include "client/gateway/hls/cursors.h"

namespace kvod::gateway::hls {

bool Cursors::is_in_use(const Cursor& cursor) const {
  constexpr Duration kPlaylistInUse = std::chrono::seconds(10);
  return cursor.asked_at + kPlaylistInUse >= asked_at_;
}

// A player that changes its variant may fetch again all that it holds. One that reads several side
// by side goes on in each.
bool Cursors::is_seek(const Resource& segment, SegmentIndex shown) const {
  const auto follows = [&](SegmentIndex next) {
    return std::abs(segment.segment - next) <= kMostInFlight;
  };
  if (!last_picture_) return true;
  const bool replaces = segment.variant != last_picture_->variant &&
                        segment.segment >= shown - kMostInFlight &&
                        segment.segment <= last_picture_->segment;
  if (replaces || follows(last_picture_->segment + 1)) return false;
  const auto own = cursors_.find({kMainRendition, segment.variant});
  return own == cursors_.end() || !is_in_use(own->second) || !follows(own->second.next);
}

Cursors::Step Cursors::note(Time now, const Resource& segment, SegmentIndex shown) {
  const bool seeks = segment.rendition == kMainRendition && is_seek(segment, shown);
  if (seeks) {
    std::erase_if(cursors_, [](const auto& each) { return each.first.first == kMainRendition; });
  }
  if (segment.rendition == kMainRendition) last_picture_ = segment;
  cursors_[{segment.rendition, segment.variant}] = {segment.segment + 1, now};
  asked_at_ = now;
  return seeks ? Step::kSeeks : Step::kGoesOn;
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
