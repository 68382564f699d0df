#include "service/access/sessions.h"

#include "base/core/prefetch.h"
#include "service/access/households.h"
#include "service/access/live_edge.h"
#include "service/access/rights.h"
#include "service/access/status_parts.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;
using sharing::Standing;
using Door = AdmissionControl::Door;

constexpr Duration kSilence = 4s;           // a box speaks every 2 s, and faster when unanswered
constexpr Duration kSilenceWhenBusy = 12s;  // it may be the node that does not hear
constexpr Duration kTidyEvery = 1s;
constexpr Duration kLatestCheckIn = 500ms;
// Each box answers news, so news for all of them is spread out, or it would make the node late.
constexpr Duration kNewsSpreadOver = 1s;
constexpr Duration kLeastBetweenNews = 50us;
constexpr Duration kMostBetweenNews = 250us;
constexpr Duration kHouseholdsEvery = 250ms;

}  // namespace

Sessions::Sessions(const Config& config, const Directory& directory, Boxes& boxes,
                   Reporter& reporter, store::SessionStore& store, RegistryClient& registry,
                   sharing::AccessPolicy& policy, transport::Sender& sender,
                   transport::Counters& counters)
    : node_(config.id),
      directory_(directory),
      boxes_(boxes),
      reporter_(reporter),
      store_(store),
      counters_(counters),
      usual_memory_(from_stream_seconds(config.box_buffer)),
      bitrate_kbps_(config.bitrate_kbps),
      service_groups_(config.service_groups),
      admission_(directory, boxes, registry, store, reporter.open_grants(), counters),
      entitlement_(directory, store, boxes, admission_),
      streams_(policy, sender, config.seed),
      standbys_(directory, config.id),
      table_(boxes.doorways()),
      scorecard_(service_groups_) {}

void Sessions::prefetch(ScreenId screen) const {
  const Session* session = table_.find(screen);
  if (session == nullptr) return;
  kvod::prefetch(session, sizeof(Session));
  streams_.prefetch(*session);
}

void Sessions::want(Time now, const auth::Caller& caller, const wire::Want& want, bool accepting) {
  scorecard_.hear(now, caller, want);
  Session* session = table_.visit(now, caller, want.session());
  const Title* title = directory_.find(session != nullptr ? session->title : TitleId{want.title()});
  if (title == nullptr) {
    ++counters_["title_unknown"];
    const std::optional<Refusal> purged = check_purged(directory_, TitleId{want.title()});
    if (session != nullptr) {
      report_soon(now, *session);
    } else if (purged) {
      turn_away(caller, want.session(), purged);
    }
  } else if (const std::optional<wire::Want> held = held_to_end(want, title->timeline.extent)) {
    this->want(now, caller, *held, accepting);
  } else if (!is_valid(want, title->timeline) ||
             !title->shares_edition_with(TitleId{want.title()})) {
    ++counters_["box_message_malformed"];
  } else if (session != nullptr && session->title != TitleId{want.title()}) {
    change_asset(now, *session, want);
  } else if (session != nullptr) {
    follow(now, *session, want);
  } else if (want.starved() && governor_.is_short_of_time()) {
    ++counters_["guests_put_off"];  // a move would cost both nodes time, and gain the box none
    turn_away(caller, want.session(), std::nullopt);
  } else {
    const bool shut =
        !accepting || (want.homecoming() &&
                       (probation_.holds(now) || shuns_(title->id) || lacks_holders_(title->id)));
    const bool no_room =
        want.homecoming() ? !governor_.admits_homecomings() : !governor_.admits_newcomers();
    begin(now, caller, want, *title, shut ? Door::kShut : no_room ? Door::kBusy : Door::kOpen);
  }
}

bool Sessions::admits_newcomers(Time now) const {
  return governor_.admits_newcomers() && !admission_.waiting_room().holds_back(now);
}

void Sessions::obey(Time now, const capacity::Governor& governor) {
  governor_ = governor;
  if (!governor.admits_newcomers()) admission_.waiting_room().note_shortage(now, size());
}

void Sessions::step(Time now, Session& session, Event event) {
  const Stage before = std::exchange(session.stage, next_stage(session.stage, event));
  if (session.stage != before && session.stage == Stage::kRegistering) {
    const bool is_store_gone = store_.stop_list().is_stale_for(session.caller.claim.subscriber);
    if (!is_store_gone || !admit_unwitnessed(now, session)) {
      admission_.register_session(now, session);
    }
  }
  report_soon(now, session);
}

// A witness keeps a box from being refused if it reboots and this node fails too. That is not worth
// a dark screen, when the film is here and the hub is cut off from every possible witness.
bool Sessions::admit_unwitnessed(Time now, Session& session) {
  if (!is_on_flash_(session.title) || !lacks_holders_(session.title)) return false;
  ++counters_["admissions_cut_off"];
  reporter_.store_unwitnessed_grant(now, session);
  session.stage = next_stage(session.stage, Event::kRegistered);
  report_soon(now, session);
  return true;
}

void Sessions::check_in(Time now, const auth::Caller& caller, const wire::Want& want) {
  // Its box has asked another since, and this node would soon report it lost.
  if (now > boxes_.arrival() + kLatestCheckIn) return;
  const Title* title = directory_.find(TitleId{want.title()});
  if (title == nullptr) return;
  const auto grant =
      boxes_.signer().verify(want.ticket(), caller.claim.screen_id(), title->edition_id());
  if (!grant || !grant->was_given_to(want.session())) return;
  const store::SessionReport report = reporter_.begin(caller.claim, *title, *grant);
  wire::ToBox answer;
  answer.mutable_checked_in()->set_session(want.session());
  if (const auto refusal =
          entitlement_.refusal_of(now, caller, title->id, report.name, {}, report.name.began)) {
    write_refusal(*refusal, *answer.mutable_checked_in());
  } else {
    if (store_.stop_list().is_stale_for(caller.claim.subscriber)) return;
    reporter_.stand_in(now, report, title->timeline, want);
    describe_end(title->timeline.extent, *answer.mutable_checked_in());
  }
  boxes_.send(caller, answer);
}

void Sessions::leave(Time now, const auth::Caller& caller, const wire::Leave& leave) {
  Session* session = table_.visit(now, caller, leave.session());
  if (session == nullptr) return;
  if (leave.fled() && session->admitted()) probation_.note_flight(now, table_.size());
  close(now, *session, leave.may_return() ? Ending::kForgotten : Ending::kLeft);
}

void Sessions::count(Time now, const auth::Caller& caller, const wire::HarmReport& report) {
  scorecard_.hear(now, caller, report);
  wire::ToBox answer;
  answer.mutable_harm_counted()->set_session(report.session());
  boxes_.send(caller, answer);
}

void Sessions::forget_all(Time now) {
  while (table_.size() > 0) close(now, table_.all().front(), Ending::kForgotten);
}

void Sessions::forgive(Duration pause) {
  for (Session& session : table_.all()) session.heard += pause;
}

void Sessions::close(Time now, Session& session, Ending ending,
                     std::optional<wire::RefusalCode> stopped_by) {
  reporter_.finish(now, session, stopped_by);
  admission_.remember(now, session, ending);
  streams_.remove(now, session, ending == Ending::kForgotten || ending == Ending::kReplaced);
  standbys_.take_back(session.standby);
  table_.remove(session);
}

void Sessions::advance(Time now) {
  if (now >= tidy_at_) tidy(now);
  follow_store(now);
  if (now >= households_at_) follow_households(now);
  take_answers(now);
  while (Session* session = agenda_.take(now)) attend(now, *session);
}

void Sessions::follow_store(Time now) {
  const store::StopList& list = store_.stop_list();
  if (std::exchange(stores_found_, list.stores_found) != list.stores_found) {
    for (const Session& session : table_.all()) reporter_.report_afresh(now, session);
  }
  // Until a box hears that this node is out of touch, it asks no peer for blocks.
  const store::Slices out_of_touch = list.stale ? ~store::Slices() : list.stale_slices;
  const store::Slices changed = std::exchange(out_of_touch_, out_of_touch) ^ out_of_touch;
  if (changed.none()) return;
  Time turn = now;
  const Duration between =
      std::clamp(kNewsSpreadOver / (std::ssize(table_) + 1), kLeastBetweenNews, kMostBetweenNews);
  for (Session& session : table_.all()) {
    if (changed[store::slice_of(session.caller.claim.subscriber)]) {
      report_soon(turn += between, session);
    }
  }
}

// A box answers a Status that it has not asked for, so a roll call need not wait for a keep-alive.
void Sessions::follow_households(Time now) {
  households_at_ = now + kHouseholdsEvery;
  for (const auto [session, owes_proof] :
       list_summoned(store_.stop_list(), table_, node_, boxes_.date(now))) {
    if (owes_proof) report_soon(now, *session);
    agenda_.put_no_later(*session, now);
  }
}

void Sessions::tidy(Time now) {
  tidy_at_ = now + kTidyEvery;
  admission_.tidy(now);
  scorecard_.tidy(now);
  if (!standbys_.refresh()) return;
  for (Session& session : table_.all()) session.standby = standbys_.deal();
}

void Sessions::take_answers(Time now) {
  const auto [registrations, refusals, grant_checks] = admission_.take_answers(now);
  for (const auto& [caller, id, ended] : grant_checks) {
    Session* session = table_.find(caller, id);
    if (session == nullptr) continue;
    session->check_grant_at = kNever;
    if (ended) stop(now, *session, *ended);
  }
  for (const auto& [viewer, heard] : registrations) {
    Session* session = table_.find(viewer);
    if (session == nullptr || session->stage == Stage::kAdmitted) continue;
    if (const auto refusal =
            admission_.check_missed_protection(session->caller.claim, session->title)) {
      session->refusal = *refusal;
      step(now, *session, Event::kRefused);
      continue;
    }
    if (!heard && session->stage == Stage::kRegistering && admit_unwitnessed(now, *session)) {
      continue;
    }
    if (!heard) ++counters_["admissions_unwitnessed"];
    if (!heard) session->refusal = {wire::NO_ROOM, "no server can start this title now"};
    step(now, *session, heard ? Event::kRegistered : Event::kUnheard);
  }
  for (const auto& [caller, id, title, refusal, recalled] : refusals) {
    const Session* live = table_.find(caller.claim.screen_id());
    if (live != nullptr && live->id == id) continue;
    scorecard_.note_refusal(now, caller, id, title, refusal);
    turn_away(caller, id, refusal);
  }
}

bool Sessions::stop_if_forbidden(Time now, Session& session) {
  const store::Date ends = session.grant.ends;
  reporter_.correct_dates(now, session);
  const std::optional<Refusal> refusal = entitlement_.review(now, session, node_);
  if (session.grant.ends != ends) reporter_.store_grant(now, session);
  if (refusal) stop(now, session, *refusal);
  return refusal.has_value();
}

void Sessions::stop(Time now, Session& session, const Refusal& why) {
  ++counters_["sessions_stopped"];
  turn_away(session.caller, session.id, why);
  close(now, session, Ending::kRefused, why.code);
}

void Sessions::attend(Time now, Session& session) {
  if (stop_if_forbidden(now, session)) return;
  if (session.stage == Stage::kRefused) {
    if (session.standing == Standing::kNewcomer) {
      admission_.refuse_if_new(
          now, {session.caller, session.id, session.title, session.refusal, session.recalled});
    } else {
      // Otherwise a homecoming was only put off.
      if (session.lacks_credentials) {
        scorecard_.note_refusal(now, session.caller, session.id, session.title, session.refusal);
      }
      turn_away(session.caller, session.id, session.refusal);
    }
    return close(now, session, Ending::kRefused);
  }
  const Time expires = session.heard + (governor_.is_short_of_time() ? kSilenceWhenBusy : kSilence);
  if (now >= expires) {
    ++counters_["sessions_expired"];
    return close(now, session, Ending::kForgotten);
  }
  reporter_.keep_up(now, session);
  pursue(now, session);
  if (now >= session.status_at) send_status(now, session);
  agenda_.put(session, std::min({session.stage == Stage::kRefused ? now : session.status_at,
                                 expires, session.request_due()}));
}

}  // namespace kvod::access
