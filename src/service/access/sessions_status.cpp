// Sessions: what each box is told, and which are asked to try another node.
#include "service/access/live_edge.h"
#include "service/access/sessions.h"
#include "service/access/status_parts.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;
using sharing::Standing;

constexpr Duration kStatusRepeat = 40ms;
// A busy node drops the very answers that would end its repeats, and each repeat draws another.
constexpr Duration kStatusRepeatWhenBusy = 500ms;

}  // namespace

bool Sessions::send_away(Time now, std::size_t count) {
  for (Session& session : table_.all()) {
    if (session.sent_away) continue;
    if (count-- == 0) return true;
    session.sent_away = true;
    report_soon(now, session);
  }
  return false;
}

void Sessions::call_back() {
  for (Session& session : table_.all()) session.sent_away = false;
}

void Sessions::report_shunned(Time now) {
  for (Session& session : table_.all()) {
    if (is_shunned(session)) report_soon(now, session);
  }
}

// The box needs its grant first, or the peer would take it for a newcomer.
bool Sessions::is_shunned(const Session& session) const {
  return !session.traits.home && !session.lacks_credentials && !session.came_though_shunned &&
         shuns_(session.title);
}

// A newcomer that has been round the peers stays for its verdict.
bool Sessions::waits_in_vain(const Session& session) const {
  const bool applies = session.standing == Standing::kNewcomer && !session.admitted();
  return cut_off_ || (!applies && lacks_holders_(session.title));
}

void Sessions::report_soon(Time now, Session& session) {
  session.status_at = std::min(session.status_at, now);
  agenda_.put_no_later(session, now);
}

void Sessions::send_status(Time now, Session& session) {
  const bool admitted = session.stage == Stage::kAdmitted;
  wire::ToBox message;
  wire::Status& status = *message.mutable_status();
  status.set_session(session.id);
  scorecard_.confirm(session.caller, status);
  status.set_granted(admitted ? session.granted : 0);
  status.set_go_elsewhere(session.sent_away || is_shunned(session) ||
                          (status.granted() < session.command && waits_in_vain(session)));
  status.set_wants_heard(session.wants_heard);
  status.set_out_of_touch(store_.stop_list().is_stale_for(session.caller.claim.subscriber));
  status.set_busy(governor_.is_short_of_time());
  status.set_peers_busy(governor_.peers_are_short_too());
  if (session.standby) status.set_standby(raw(*session.standby));
  if (session.hub_seen != standbys_.hub().digest()) *status.mutable_hub() = standbys_.hub();
  write_credentials(session, directory_, status);
  if (const Title* title = session.is_live ? directory_.find(session.title) : nullptr) {
    describe_end(title->timeline.extent, status);
  }
  const Time again = now + (governor_.is_short_of_time() ? kStatusRepeatWhenBusy : kStatusRepeat);
  session.status_at = streams_.describe(now, session, status) ? kNever : again;
  boxes_.send(session.caller, message);
}

// With no refusal, the box is only told to try another node, and which there are.
void Sessions::turn_away(const auth::Caller& caller, std::uint64_t id,
                         const std::optional<Refusal>& why) {
  wire::ToBox message;
  wire::Status& status = *message.mutable_status();
  status.set_session(id);
  scorecard_.confirm(caller, status);
  if (why) {
    write_refusal(*why, status);
    status.set_retry_after_ms(static_cast<std::uint32_t>(why->retry_after / 1ms));
  } else {
    status.set_go_elsewhere(true);
    *status.mutable_hub() = standbys_.hub();
  }
  boxes_.send(caller, message);
}

}  // namespace kvod::access
