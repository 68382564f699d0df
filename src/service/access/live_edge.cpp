#include "service/access/live_edge.h"

#include "service/sharing/streams.h"

namespace kvod::access {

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
  const FrameIndex edge = timeline.last_playable(date + kMostAhead);
  if (want.current().frame() > edge) want.mutable_current()->set_frame(edge);
  if (want.next().frame() > edge) want.mutable_next()->set_frame(edge);
}

}  // namespace kvod::access
