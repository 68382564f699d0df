// Sessions: the way of a box's request to policy, and of policy's answer.
#include "service/access/box_line.h"
#include "service/access/live_edge.h"
#include "service/access/sessions.h"

namespace kvod::access {

// What is new in a Want becomes the session's request. That waits for the box's allowance.
// Then policy is told, and grants it.
void Sessions::follow(Time now, Session& session, const wire::Want& want) {
  ++session.wants_heard;
  report_soon(now, session);
  if (session.stage == Stage::kRefused) return;
  // A rebooted box has a grant from the store, but no key until it has shown a frame.
  session.lacks_credentials = want.ticket().empty() || !want.has_current();
  session.shows_grant = want.ticket() == session.signed_grant;
  note_traits(now, session, traits_of(want, usual_memory_ / session.rate));
  session.hub_seen = want.hub_seen();
  scorecard_.count_start(session, want);
  note_darkness(now, session, want);
  streams_.read_meter(session);
  reporter_.follow(now, session, want);
  if (hold_if_new(session, want) && session.controls.open_at() > now) {
    ++counters_["controls_throttled"];
  }
  // Only the newest command's own Wants say what the picture has in hand now.
  if (session.request && latest_of(want).number() == session.command) {
    session.request->waits_until = streams_.changeover_at(session, want);
  }
  streams_.follow(now, session, want);
}

// The session keeps its grant, record and seat, and policy sees one viewer leave and another come
// who cannot be refused. A Want that is passed over is either stale, or will be repeated.
void Sessions::change_asset(Time now, Session& session, const wire::Want& want) {
  const Title* asset = directory_.find(TitleId{want.title()});
  if (asset == nullptr || latest_of(want).number() <= session.command) return;
  if (session.stage != Stage::kAdmitted) return close(now, session, Ending::kLeft);
  if (now < session.controls.open_at()) return report_soon(now, session);
  session.controls.spend(now, 1);
  ++counters_["rendition_switches"];
  const transport::LossRecord losses = streams_.losses_of(session);
  // Newcomers must not get the room that a step back up will need.
  session.headroom = std::max(Rate{}, streams_.room_of(now, session) - asset->rate);
  streams_.read_meter(session);
  streams_.remove(now, session, false);
  table_.change_title(session, asset->id);
  session.rate = asset->rate;
  session.traits.memory = traits_of(want, usual_memory_ / asset->rate).memory;
  session.request = {want, true};
  streams_.add(session, line_of(want, asset->rate, bitrate_kbps_), losses);
  tell_policy(now, session);
}

void Sessions::pursue(Time now, Session& session) {
  if (!session.request || session.request->is_arrival) return;
  if (now >= session.request_due()) tell_policy(now, session);
}

void Sessions::tell_policy(Time now, Session& session) {
  HeldWant request = *std::exchange(session.request, std::nullopt);
  const Title* title = directory_.find(session.title);
  if (title != nullptr && session.is_live) {
    hold_to_live_edge(request.want, title->timeline, boxes_.date(now));
    streams_.resize(now, *title);
  }
  const wire::Want& want = request.want;
  if (!request.is_arrival) {
    session.controls.spend(now, 1);
    session.mode = latest_of(want).mode();
    return streams_.control(now, session, want);
  }
  if (title == nullptr) {
    session.refusal = {wire::NO_SUCH_TITLE, "the title is retired"};
    return step(now, session, Event::kRefused);
  }
  // The picture that is going on comes first, and a command that waits is then a request too.
  const wire::Command& first = want.has_current() ? want.current() : want.next();
  session.command = first.number();
  session.mode = first.mode();
  streams_.open(now, session, *title, first);
  follow(now, session, want);
}

void Sessions::granted(Time now, ViewerId viewer, std::uint32_t command) {
  Session& session = table_.at(viewer);
  const bool first = std::exchange(session.granted, command) == 0;
  if (!first) session.granted_at = now;
  session.meter.feed(now, session.mode);
  // The node that the box has left may send to it for a while yet, unless that node is dead.
  const bool orphaned = session.traits.home && is_lost_(now, *session.traits.home);
  if (first && session.standing != sharing::Standing::kNewcomer && !orphaned) {
    streams_.share_line(now, session);
  }
  step(now, session, Event::kGranted);
}

void Sessions::refused(Time now, ViewerId viewer, std::string_view reason) {
  Session& session = table_.at(viewer);
  session.refusal = {wire::NO_ROOM, std::string(reason)};
  step(now, session, Event::kRefused);
}

void Sessions::regrouped(Time now, ViewerId viewer) { report_soon(now, table_.at(viewer)); }

}  // namespace kvod::access
