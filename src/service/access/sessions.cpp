#include "service/access/sessions.h"

#include "base/core/prefetch.h"
#include "service/access/box_line.h"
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
constexpr Duration kStatusRepeat = 40ms;
// A busy node drops the very answers that would end its repeats, and each repeat draws another.
constexpr Duration kStatusRepeatWhenBusy = 500ms;
constexpr Duration kTidyEvery = 1s;
constexpr Duration kLatestCheckIn = 500ms;
// Each box answers news, so news for all of them is spread out, or it would make the node late.
constexpr Duration kNewsSpreadOver = 1s;
constexpr Duration kLeastBetweenNews = 50us;
constexpr Duration kMostBetweenNews = 250us;
constexpr Duration kHouseholdsEvery = 250ms;

// Of two sessions on one screen, one that only goes on gives way to a later opening.
bool gives_way(const wire::Want& want, const auth::Grant& grant, const Session* live) {
  return (want.has_current() || want.reconnects()) && live != nullptr && live->admitted() &&
         live->id != want.session() &&
         std::tie(live->grant.opened, live->grant.began) > std::tie(grant.opened, grant.began);
}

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
      admission_(directory, boxes, registry, store, counters),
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

void Sessions::obey(Time now, const capacity::Governor& governor) {
  governor_ = governor;
  if (!governor.admits_newcomers()) admission_.waiting_room().note_shortage(now, size());
}

// One that has been round them all is judged here, so a title that no node reaches is refused.
bool Sessions::should_try_peer(Time now, const wire::Want& newcomer) const {
  return !newcomer.sent_round() && !cut_off_ && standbys_.hub().nodes_size() > 1 &&
         (probation_.holds(now) || lacks_holders_(TitleId{newcomer.title()}));
}

void Sessions::begin(Time now, const auth::Caller& caller, const wire::Want& want,
                     const Title& title, Door door) {
  const ScreenId screen = caller.claim.screen_id();
  const auto shown = boxes_.signer().verify(want.ticket(), screen, title.edition_id());
  const auth::Grant claimed = grant_for(want, shown ? &*shown : nullptr, true, boxes_.date(now));
  const store::SessionName name{screen.first, claimed.session, claimed.began};
  const store::Date admitted = shown ? shown->began : store::Date{};
  if (const auto refusal = entitlement_.refusal_of(now, caller, title.id, name, node_, admitted)) {
    return turn_away(caller, want.session(), refusal);
  }
  // A box that got the key before the film was protected plays on.
  if (want.ticket().empty() || !want.has_current()) {
    auto refusal = check_key_holder(caller.claim, title);
    if (!refusal) refusal = admission_.check_missed_protection(caller.claim, title.id);
    if (refusal) return turn_away(caller, want.session(), refusal);
  }
  if (const auto refusal = check_line(want, title.rate, bitrate_kbps_)) {
    ++counters_["line_too_slow"];
    return turn_away(caller, want.session(), refusal);
  }
  // A box that comes back has no seat that the store could have taken from it.
  const Session* live = table_.find(screen);
  if (!want.ticket().empty() && gives_way(want, claimed, live)) {
    return turn_away(caller, want.session(), displaced());
  }
  const AdmissionControl::Decision decision =
      admission_.decide(now, caller, want, title, live, door);
  if (std::holds_alternative<AdmissionControl::SendElsewhere>(decision)) {
    turn_away(caller, want.session(), std::nullopt);
  } else if (const auto* refusal = std::get_if<Refusal>(&decision)) {
    if (!want.homecoming()) scorecard_.note_refusal(now, caller, title.id, *refusal);
    turn_away(caller, want.session(), *refusal);
  } else if (const auto* repeat = std::get_if<AdmissionControl::RepeatRefusal>(&decision)) {
    turn_away(caller, want.session(), repeat->refusal);
  } else if (const auto* accept = std::get_if<AdmissionControl::Accept>(&decision)) {
    if (accept->standing == Standing::kNewcomer && should_try_peer(now, want)) {
      return turn_away(caller, want.session(), std::nullopt);
    }
    Session& session = open(now, caller, want, title, *accept);
    if (!shown) reporter_.note_new(now, session);
    // Its player may take no film, and the close of the session before must not end the viewing.
    if (accept->takes_up_stored_viewing) reporter_.store_grant(now, session);
    // One that has proof does not wait for this, but its close must find it on record.
    if (session.standing == Standing::kRebooted || session.stage == Stage::kTakingOver) {
      admission_.register_session(now, session);
    }
    tell_policy(now, session);
  }
}

Session& Sessions::open(Time now, const auth::Caller& caller, const wire::Want& want,
                        const Title& title, const AdmissionControl::Accept& accept) {
  const ScreenId screen = caller.claim.screen_id();
  transport::LossRecord losses = losses_of(want.line());
  transport::TokenBucket controls = Session::allowance();
  if (Session* replaced = table_.find(screen)) {
    controls = replaced->controls;
    if (replaced->caller.address.ip == caller.address.ip) losses = streams_.losses_of(*replaced);
    close(now, *replaced, Ending::kReplaced);
  }
  Session& session = table_.add(caller, want.session(), title.id);
  session.controls = controls;
  session.service_group = find_service_group(service_groups_, caller.address.ip);
  session.cadence = title.timeline.cadence();
  session.rate = title.rate;
  // A switch is never refused, so room is held for the best rendition that the line carries.
  for (const Variant& variant : title.variants) {
    if (check_line(want, variant.rate, bitrate_kbps_)) continue;
    session.headroom = std::max(session.headroom, variant.rate - title.rate);
  }
  session.is_live = title.timeline.extent.live_since.has_value();
  session.grant = accept.grant;
  session.signed_grant = boxes_.signer().sign(session.grant, screen);
  if (accept.rests_on_signature) session.check_grant_at = now;
  session.recalled = want.recalled();
  session.traits = traits_of(want, usual_memory_ / title.rate);
  session.report = reporter_.begin(caller.claim, title, session.grant);
  session.report.presence.node = node_;
  session.report.presence.arrived = boxes_.date(now);
  session.heard = session.heard_multicast = now;
  session.stage = accept.stage;
  session.standing = accept.standing;
  session.came_though_shunned =
      want.on_trial() && accept.standing == Standing::kAdmitted && shuns_(title.id);
  session.request = {want, true};
  session.standby = standbys_.deal();
  streams_.add(session, line_of(want, title.rate, bitrate_kbps_), losses);
  return session;
}

void Sessions::step(Time now, Session& session, Event event) {
  const Stage before = std::exchange(session.stage, next_stage(session.stage, event));
  if (session.stage != before && session.stage == Stage::kRegistering) {
    admission_.register_session(now, session);
  }
  report_soon(now, session);
}

void Sessions::granted(Time now, ViewerId viewer, std::uint32_t command) {
  Session& session = table_.at(viewer);
  const bool first = std::exchange(session.granted, command) == 0;
  session.meter.feed(now, session.mode);
  // The node that the box has left may send to it for a while yet, unless that node is dead.
  const bool orphaned = session.traits.home && is_lost_(now, *session.traits.home);
  if (first && session.standing != Standing::kNewcomer && !orphaned) {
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
    if (store_.stop_list().stale) return;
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
  scorecard_.count(session, want);
  note_darkness(now, session, want);
  streams_.read_meter(session);
  reporter_.follow(now, session, want);
  if (hold_if_new(session, want) && session.controls.open_at() > now) {
    ++counters_["controls_throttled"];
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
  if (now >= session.controls.open_at()) tell_policy(now, session);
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
  if (std::exchange(out_of_touch_, list.stale) == list.stale) return;
  Time turn = now;
  const Duration between =
      std::clamp(kNewsSpreadOver / (std::ssize(table_) + 1), kLeastBetweenNews, kMostBetweenNews);
  for (Session& session : table_.all()) report_soon(turn += between, session);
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
    if (!heard) ++counters_["admissions_unwitnessed"];
    if (!heard) session->refusal = {wire::NO_ROOM, "no server can start this title now"};
    step(now, *session, heard ? Event::kRegistered : Event::kUnheard);
  }
  for (const auto& [caller, id, title, refusal, recalled] : refusals) {
    const Session* live = table_.find(caller.claim.screen_id());
    if (live != nullptr && live->id == id) continue;
    scorecard_.note_refusal(now, caller, title, refusal);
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
        scorecard_.note_refusal(now, session.caller, session.title, session.refusal);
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
                                 expires, session.request ? session.controls.open_at() : kNever}));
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
  status.set_granted(admitted ? session.granted : 0);
  status.set_go_elsewhere(session.sent_away || is_shunned(session) ||
                          (status.granted() < session.command && waits_in_vain(session)));
  status.set_wants_heard(session.wants_heard);
  status.set_out_of_touch(store_.stop_list().stale);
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
