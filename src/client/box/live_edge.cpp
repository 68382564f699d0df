#include "client/box/live_edge.h"

namespace kvod::box {

bool LiveEdge::hear(Time now, FrameIndex end, bool is_planned) {
  Timeline told = timeline_;
  told.extent.end = end;
  told.extent.is_planned = is_planned;
  if (!told.extent.supersedes(timeline_.extent) || !told.is_sound()) return false;
  if (std::exchange(timeline_, told).extent.end == end) return true;
  // A crowd is spread out, and begins once the servers too must have heard.
  constexpr std::chrono::milliseconds kSoonest{500};
  constexpr std::uint64_t kSpreadMs = 3500;
  renew_at_ = now + kSoonest + std::chrono::milliseconds(session_ % kSpreadMs);
  return true;
}

bool LiveEdge::take_renewal(Time now) {
  if (now < renew_at_) return false;
  renew_at_ = kNever;
  return true;
}

std::optional<FrameIndex> LiveEdge::furthest(Time now) const {
  if (!timeline_.is_growing(date(now))) return std::nullopt;
  return timeline_.last_playable(date(now));
}

FrameIndex LiveEdge::frames_needed(FrameIndex frame) const {
  constexpr Seconds kNotice = 8;  // the box's lead, and time to try a few peers
  return std::min(frame + timeline_.frame_at(kNotice), timeline_.extent.end);
}

}  // namespace kvod::box
