#include "service/access/live_edge.h"

#include "service/sharing/streams.h"

namespace kvod::access {
namespace {

void hold_to(wire::Want& want, FrameIndex limit) {
  if (want.current().frame() > limit) want.mutable_current()->set_frame(limit);
  if (want.next().frame() > limit) want.mutable_next()->set_frame(limit);
}

}  // namespace

static_assert(Timeline::kLiveLead > sharing::kLead);

std::optional<Refusal> check_playable(const wire::Describe& request, const Timeline& timeline,
                                      Date date) {
  if (!timeline.extent.live_since) return std::nullopt;
  // A box of 3.0.0 cannot open a live edition, and gets the ordinary one that follows. To it this
  // code means "try later".
  if (!request.plays_live()) {
    return Refusal{wire::NO_ROOM, "this box can play the programme once its recording has ended"};
  }
  if (timeline.live_edge(date) < 0) return Refusal{wire::NO_ROOM, "the programme has not begun"};
  return std::nullopt;
}

void hold_to_live_edge(wire::Want& want, const Timeline& timeline, Date date) {
  if (!timeline.is_growing(date)) return;
  // A box's idea of the date may be this far ahead before a save corrects it.
  constexpr std::chrono::milliseconds kMostAhead{500};
  hold_to(want, timeline.last_playable(date + kMostAhead));
}

std::optional<wire::Want> held_to_end(const wire::Want& want, const Extent& extent) {
  if (!extent.live_since || std::max(want.current().frame(), want.next().frame()) <= extent.end) {
    return std::nullopt;
  }
  wire::Want held = want;
  hold_to(held, extent.end);
  return held;
}

void describe_end(const Extent& extent, wire::Status& status) {
  if (!extent.live_since) return;
  status.set_frames(extent.end);
  status.set_end_is_planned(extent.is_planned);
}

}  // namespace kvod::access
