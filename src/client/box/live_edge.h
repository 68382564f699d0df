#pragma once

#include "base/core/timeline.h"
#include "client/box/store_clock.h"

namespace kvod::box {

// What a box knows of a programme that is being recorded: where its edge is, and where it ends.
class LiveEdge {
 public:
  // Keeps the references, and moves the timeline's end.
  LiveEdge(Timeline& timeline, const StoreClock& clock, std::uint64_t session)
      : timeline_(timeline), clock_(clock), session_(session) {}

  // Takes any node's word of the end, however old. True if it is news.
  bool hear(Time now, FrameIndex end, bool is_planned);
  // True once for each new end, when it is time to ask the node for film up to there.
  bool take_renewal(Time now);

  // The furthest frame that can be played, while the programme grows.
  std::optional<FrameIndex> furthest(Time now) const;
  // It moves on at normal speed, also beyond the end.
  FrameIndex position(Time now) const { return timeline_.frame_at(timeline_.live_edge(date(now))); }
  // A node that knows of fewer frames will soon have no film for a box that is at this one.
  FrameIndex frames_needed(FrameIndex frame) const;

 private:
  Date date(Time now) const { return Date(std::chrono::milliseconds(clock_.date_of(now))); }

  Timeline& timeline_;
  const StoreClock& clock_;
  std::uint64_t session_;
  Time renew_at_ = kNever;
};

}  // namespace kvod::box
