// The part of Sessions that takes a box's Want to policy, from top to bottom. What is new in it
// becomes the session's request. That waits for the box's allowance, and for its turn while the
// node is late. Then policy is told, and grants it.

#include "service/access/sessions.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;
using Kind = Request::Kind;

constexpr Duration kRenewalsYield = 30s;  // to what a viewer has asked for
constexpr Seconds kMostStalled = 4;       // further off, the box is playing something else

}  // namespace

// One who may be refused has been already, if the node is late.
void Sessions::arrive(Time now, Session& session, const wire::Want& want) {
  session.request = {Kind::kArrival, want};
  if (!session.admitted || take_turn(now, session)) return tell_policy(now, session);
  follow(now, session, want);
}

void Sessions::follow(Time now, Session& session, const wire::Want& want) {
  report_soon(now, session);
  if (!session.refusal.empty()) return;
  sender_.receiver(raw(session.viewer)).confirm(want.groups_seen());
  // A rebooted box has a ticket from the store, but no key until it has shown a frame.
  session.lacks_credentials = want.ticket().empty() || !want.has_current();

  note_request(now, session, want);
  if (!session.request || session.request->kind != Kind::kArrival) {
    policy_.describe(now, session.viewer, traits_of(session));
  }
  if (places_picture(now, session, want.current())) {
    policy_.correct(now, session.viewer, want.current().frame());
  }
}

sharing::Box Sessions::traits_of(const Session& session) {
  return {.buffer = box_buffer_,
          .repair_share = sender_.receiver(raw(session.viewer)).losses.repair_share()};
}

void Sessions::note_request(Time now, Session& session, const wire::Want& want) {
  std::optional<Request>& request = session.request;
  const std::uint32_t command = latest_of(want).command();
  if (request ? command < latest_of(request->want).command() : command <= session.command) return;
  if (request && request->kind == Kind::kArrival) {
    request->want = want;
    return;
  }
  if (session.controls.open_at() > now) ++counters_["controls_throttled"];
  session.command = command;
  const Kind kind = want.has_next() ? Kind::kControl : Kind::kRenewal;
  const bool deserves_better = request && request->kind == Kind::kRenewal && kind == Kind::kControl;
  request = {kind, want, request && request->in_line && !deserves_better};
}

// Whether `current` says where the picture is under the command that policy is feeding.
bool Sessions::places_picture(Time now, const Session& session, const wire::Motion& current) const {
  if (!session.request) {
    return current.command() == session.command && session.granted == session.command;
  }
  // The old feed goes on while a request waits its turn, and a stall may have put the picture so
  // far behind it that the box has no room for what comes.
  if (!session.request->in_line || current.command() == 0 || current.mode() != wire::PLAY) {
    return false;
  }
  const auto fed = policy_.view(session.viewer, now);
  return fed && std::abs(session.timeline.time_of(current.frame()) - fed->position) < kMostStalled;
}

void Sessions::pursue(Time now, Session& session) {
  if (!session.request || session.request->kind == Kind::kArrival) return;
  if (now < session.controls.open_at()) return;
  const bool starts_nothing = latest_of(session.request->want).mode() == wire::PAUSE;
  if (starts_nothing || take_turn(now, session)) tell_policy(now, session);
}

// If it cannot now, the request has a place in line.
bool Sessions::take_turn(Time now, Session& session) {
  if (starts_.empty() && strain_.next_start() <= now) {
    strain_.started(now);
    return true;
  }
  Request& request = *session.request;
  if (!std::exchange(request.in_line, true)) {
    ++counters_["starts_rationed"];
    starts_.add(request.kind == Kind::kRenewal ? now + kRenewalsYield : now, session.viewer);
  }
  return false;
}

void Sessions::call_next_in_line(Time now) {
  while (!starts_.empty() && strain_.next_start() <= now) {
    const auto found = sessions_.find(starts_.take());
    if (found == sessions_.end()) continue;
    Session& session = found->second;
    if (!session.refusal.empty() || !session.request || !session.request->in_line) continue;
    strain_.started(now);
    tell_policy(now, session);
  }
}

void Sessions::tell_policy(Time now, Session& session) {
  const Request request = *std::exchange(session.request, std::nullopt);
  const wire::Want& want = request.want;
  if (request.kind != Kind::kArrival) {
    session.controls.spend(now, 1);
    return policy_.control(now, session.viewer,
                           to_control(latest_of(want), session.timeline, box_buffer_));
  }
  const Title* title = directory_.find(session.title);
  if (title == nullptr) return refused(now, session.viewer, "the title is retired");
  // The picture that is going on comes first, and a command that waits is then a request too.
  const wire::Motion& first = want.has_current() ? want.current() : want.next();
  session.command = first.command();
  policy_.open(now, session.viewer, *title, session.standing, traits_of(session),
               to_control(first, title->timeline, box_buffer_));
  follow(now, session, want);
}

void Sessions::granted(Time now, ViewerId viewer, std::uint32_t command) {
  Session& session = sessions_.at(viewer);
  // A newcomer is admitted only when that has been witnessed.
  if (session.standing != sharing::Standing::kNewcomer) {
    session.admitted = true;
  } else if (session.granted == 0) {
    witness(now, session);
  }
  session.granted = command;
  if (std::exchange(session.handed_over, false)) sender_.receiver(raw(viewer)).line.share(now);
  report_soon(now, session);
}

}  // namespace kvod::access
