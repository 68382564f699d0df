#include "service/access/admission_control.h"

#include "base/core/error.h"
#include "service/access/rights.h"
#include "service/sharing/shortage.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;
using sharing::Standing;
using Reply = GrantLookup::Reply;
using Scope = GrantLookup::Scope;
using Verdict = RegistryClient::Verdict;

constexpr Duration kFindingKeptFor = 10s;  // the box repeats itself well within it
constexpr Duration kLinger = 60s;
constexpr Duration kLingerForSearch = 10s;
constexpr Duration kIgnoreLeft = 100ms;  // short, as a roaming box may soon be back
constexpr Duration kIgnoreReplaced = 2500ms;
constexpr Duration kRefusalStands = 2500ms;
constexpr Duration kLongestOpening = 30s;

TitleId registered_title(const Session& session) {
  return session.stage == Stage::kAdmitted ? session.title : TitleId{};
}

// A gateway gives such a viewing the film as it was then, which no newcomer could have.
bool predates_protection(const auth::Claim& claim, const std::optional<auth::Grant>& verified,
                         const Title& title) {
  return claim.terms && claim.terms->is_gateways && title.protection &&
         (!verified || verified->opened < store::Date(title.protection_set_at));
}

}  // namespace

AdmissionControl::Decision AdmissionControl::decide(Time now, const auth::Caller& caller,
                                                    const wire::Want& want, const Title& title,
                                                    const Session* live, Door door,
                                                    bool has_open_peers) {
  const auto found = past_.find(caller.claim.screen_id());
  const Past past = found == past_.end() ? Past{} : found->second;
  if (past.id == want.session() && now < past.ignored_until) {
    ++counters_["want_stale"];
    return Ignore{};
  }
  if (door == Door::kShut) return SendElsewhere{};
  if (now < past.sessions.open_at()) {
    ++counters_["sessions_throttled"];
    return Ignore{};
  }
  const store::Date began{std::chrono::milliseconds(want.tally().began_ms())};
  if (now < past.records.open_at() && !past.is_of(want.session(), began)) {
    ++counters_["sessions_throttled"];
    return Refusal{wire::NO_ROOM, "this screen has begun too many sessions; wait a minute"};
  }
  return judge(now, caller, want, title, live, door == Door::kBusy, has_open_peers);
}

AdmissionControl::Decision AdmissionControl::judge(Time now, const auth::Caller& caller,
                                                   const wire::Want& want, const Title& title,
                                                   const Session* live, bool busy,
                                                   bool has_open_peers) {
  const std::optional<GrantEvidence> shown = gather_evidence(now, caller.claim, want, title, live);
  if (!shown) return Ignore{};
  using enum AdmissionEvidence::Time;
  using Proof = AdmissionVerdict::Proof;
  const ScreenId screen = caller.claim.screen_id();
  const store::Date date = boxes_.date(now);
  const auto sent = refused_.find(screen);
  const AdmissionEvidence evidence{
      .grant = find_grant(want, caller.claim.subscriber, *shown, store_.stop_list(), date),
      .bar = check_newcomer(now, caller.claim, title),
      .token_admits = shown->token_admits,
      .memory = memory_of(now, screen, title, live),
      .time = busy                            ? kForNobody
              : waiting_room_.holds_back(now) ? kForHomecomings
                                              : kForAll,
      .was_refused = sent != refused_.end() && sent->second.session == want.session(),
      .is_waiting = waiting_room_.holds(screen, title.id)};
  const AdmissionVerdict verdict = judge_admission(want, evidence);

  const auto* held = std::get_if<auth::Grant>(&evidence.grant);
  if (held != nullptr && shown->verified) {
    ++counters_[want.homecoming() ? "homecomings" : "adoptions"];
  }
  if (verdict.proof == Proof::kMemory) ++counters_["takeovers"];
  if (verdict.reason == Reason::kBusy && verdict.proof == Proof::kNone && has_open_peers &&
      !want.sent_round()) {
    ++counters_["newcomers_sent_on"];
    return SendElsewhere{};
  }
  if (verdict.reason != Reason::kLetIn) {
    return refuse(now, caller, want, title.id, evidence, verdict);
  }

  waiting_room_.let_in(screen);
  Accept accept{verdict.standing, Stage::kApplying, grant_for(want, held, !evidence.bar, date)};
  accept.grant.title = title.edition_id();  // so it holds for every rendition
  if (verdict.proof == Proof::kMemory) {
    // What the servers know of the session that this one takes over holds good, and the box must
    // not wait for them while they are down: it would go and be refused.
    accept.stage = was_registered(screen, title.id, live) ? Stage::kAdmitted : Stage::kTakingOver;
  } else if (verdict.proof == Proof::kGrant) {
    const bool comes_home = verdict.standing == Standing::kHomecoming;
    accept.stage = comes_home ? Stage::kReturning : Stage::kAdmitted;
    accept.rests_on_signature = evidence.bar && held->was_given_to(want.session());
    accept.takes_up_stored_viewing =
        !comes_home && shown->stored && shown->stored->viewing == accept.grant.viewing;
  }
  return accept;
}

AdmissionControl::Decision AdmissionControl::refuse(Time now, const auth::Caller& caller,
                                                    const wire::Want& want, TitleId title,
                                                    const AdmissionEvidence& evidence,
                                                    const AdmissionVerdict& verdict) {
  const ScreenId screen = caller.claim.screen_id();
  Reason reason = verdict.reason;
  Refusal refusal;
  switch (verdict.reason) {
    case Reason::kLetIn:
      ensure(false, "a box that is let in is not refused");
      break;
    case Reason::kGrantEnded:
      return std::get<Refusal>(evidence.grant);
    case Reason::kBarred:
      // A box that is playing heeds only a code that ends its session.
      refusal = {want.has_current() ? wire::GRANT_ENDED : evidence.bar->code, evidence.bar->text};
      break;
    case Reason::kUnknownHere:
      refusal.text = "no earlier session here";
      break;
    case Reason::kRefusedBefore: {
      const Refused& sent = refused_.at(screen);
      if (evidence.is_waiting) return RepeatRefusal{sent.refusal};
      refusal = {sent.refusal.code, sent.refusal.text};
      reason = sent.reason;
      break;
    }
    case Reason::kBusy:
      ++counters_["refused_when_busy"];
      refusal.text = text_of(sharing::Shortage::kTime);
      if (evidence.is_waiting && verdict.proof == AdmissionVerdict::Proof::kNone) {
        refusal.retry_after = waiting_room_.add(now, screen, title);
        refused_[screen] = {want.session(), refusal, reason, now + kRefusalStands};
      }
      break;
  }
  if (!verdict.needs_witnesses) return refusal;
  refuse_if_new(now, {caller, want.session(), title, refusal, want.recalled()}, reason);
  return Ignore{};
}

std::optional<Refusal> AdmissionControl::check_newcomer(Time now, const auth::Claim& claim,
                                                        const Title& title) const {
  if (!claim.admits(boxes_.wall_time(now))) {
    return Refusal{wire::TOKEN_EXPIRED, "the token has expired"};
  }
  const Title* successor = new_successor_of(now, title);
  const Title& listed = successor != nullptr ? *successor : title;
  if (listed.retired) return Refusal{wire::NO_SUCH_TITLE, "the title is retired"};
  return check_window(listed, boxes_.date(now));
}

// A gateway is refused too, since this node has told it that the film is clear.
std::optional<Refusal> AdmissionControl::check_missed_protection(const auth::Claim& claim,
                                                                 TitleId id) const {
  const Title* title = directory_.find(id);
  if (title == nullptr || claim.is_a_boxs() || !registry_.has_missed_protection(*title)) {
    return std::nullopt;
  }
  return Refusal{wire::NOT_ALLOWED, "this film has just been protected; try again later"};
}

// A box that was told a title's id just before it was replaced is let in on the word of the new
// one. A title's version is the date of its last change, which for a retired one was the
// retirement.
const Title* AdmissionControl::new_successor_of(Time now, const Title& title) const {
  if (!title.retired) return nullptr;
  const Title* successor = directory_.find_by_viewings(title.viewings_id());
  const std::chrono::milliseconds retired_at = title.retired_at;
  const bool is_recent = boxes_.wall_time(now).time_since_epoch() < retired_at + kLongestOpening;
  return is_recent ? successor : nullptr;
}

// A session that moves shows its own grant, and waits for nobody. For any other grant the store is
// asked, which knows whether that has ended, and whether one of a dropped key is genuine.
std::optional<GrantEvidence> AdmissionControl::gather_evidence(Time now, const auth::Claim& claim,
                                                               const wire::Want& want,
                                                               const Title& title,
                                                               const Session* live) {
  const ScreenId screen = claim.screen_id();
  GrantEvidence evidence{
      .verified = boxes_.signer().verify(want.ticket(), screen, title.edition_id()),
      .token_admits = claim.admits(boxes_.wall_time(now))};
  GrantLookup::Search search = search_for(now, claim, title);
  if (const auto& shown = evidence.verified; shown && shown->session == want.session()) {
    // The copy that a resume gets ahead of its admission comes from a reading of this film alone.
    if (!remembers(now, screen, title.film_key(), live)) search.widen_to(Scope::kEveryFilm);
    if (shown->was_given_to(want.session()) || search.scope == Scope::kThisFilm) return evidence;
  }
  if (awaits_answer(screen)) return std::nullopt;
  if (const auto query = queries_.extract(screen); query && query.mapped().title == title.id) {
    evidence.stored = query.mapped().found;
    return evidence;
  }
  if (want.ticket().empty()) return evidence;
  if (!evidence.verified) ++counters_["ticket_rejected"];
  queries_[screen] = {title.id};
  search.shown = evidence.verified;
  search.ends_with_its_film = want.only_if_open();
  if (want.only_if_open()) search.widen_to(Scope::kEveryFilm);
  if (want.reconnects() && predates_protection(claim, evidence.verified, title)) {
    search.widen_to(Scope::kEveryWitness);
  }
  lookup_.ask(now, search, [=, this](Time then, Reply reply, auto found) {
    const std::optional<auth::Grant>& shown = search.shown;
    if (search.scope == Scope::kEveryWitness) {
      // A signature outlasts the viewing's close. So where only a grant can admit the screen,
      // somebody who hears of closes must say that it is open. Until one does, each Want asks
      // again.
      if (reply == Reply::kSilence || (reply == Reply::kWitness && !shown)) {
        queries_.erase(screen);
        return;
      }
      if (reply == Reply::kWhole && shown && !open_grants_.has_saved(screen, *shown) &&
          has_lapsed_unplayed(*shown, found, store_.stop_list().store_made, boxes_.date(then))) {
        found = to_stored(*shown, store::SessionEnd::kQuit);
      }
    }
    queries_[screen] = {search.title, found, then + kFindingKeptFor};
  });
  return std::nullopt;
}

// The dearer search is made only where nothing but a grant could admit the screen.
GrantLookup::Search AdmissionControl::search_for(Time now, const auth::Claim& claim,
                                                 const Title& title) const {
  return {claim.screen_id(), title.film_key(), title.id,
          check_newcomer(now, claim, title) ? Scope::kEveryWitness : Scope::kThisFilm};
}

void AdmissionControl::check_grant(Time now, const Session& session) {
  const Title* title = directory_.find(session.title);
  if (title == nullptr) return;
  GrantLookup::Search search = search_for(now, session.caller.claim, *title);
  search.shown = session.grant;
  lookup_.ask(
      now, search,
      [this, caller = session.caller, grant = session.grant](Time, Reply reply, const auto& found) {
        const std::optional<Refusal> ended = found ? end_of(grant, *found) : std::nullopt;
        if (ended || reply == Reply::kWhole) {
          answers_.grant_checks.push_back({caller, grant.session, ended});
        }
      });
}

FilmKey AdmissionControl::film_of(TitleId title) const {
  const Title* found = directory_.find(title);
  return found != nullptr ? found->film_key() : FilmKey{};
}

bool AdmissionControl::changes_film(Time now, ScreenId screen, TitleId title,
                                    const Session* live) const {
  if (live != nullptr && live->admitted()) return film_of(live->title) != film_of(title);
  const auto past = past_.find(screen);
  return past != past_.end() && now < past->second.changes_film_until &&
         past->second.film != film_of(title);
}

bool AdmissionControl::remembers(Time now, ScreenId screen, FilmKey film,
                                 const Session* live) const {
  const auto past = past_.find(screen);
  return (live != nullptr && live->admitted()) ||
         (past != past_.end() && now < past->second.admitted_until && past->second.film == film);
}

AdmissionEvidence::Memory AdmissionControl::memory_of(Time now, ScreenId screen, const Title& title,
                                                      const Session* live) const {
  using enum AdmissionEvidence::Memory;
  if (changes_film(now, screen, title.id, live)) return kWatchedAnotherFilm;
  return remembers(now, screen, title.film_key(), live) ? kWatchedThisFilm : kNothing;
}

bool AdmissionControl::was_registered(ScreenId screen, TitleId title, const Session* live) const {
  return (live != nullptr ? registered_title(*live) : past_.at(screen).registered) == title;
}

bool AdmissionControl::awaits_answer(ScreenId screen) const {
  const auto found = queries_.find(screen);
  return found != queries_.end() && found->second.until == kNever;
}

void AdmissionControl::register_session(Time now, const Session& session) {
  const auto done = [this, viewer = session.viewer](Time, Verdict verdict, const auto&) {
    answers_.registrations.push_back({viewer, verdict == Verdict::kAdmitted});
  };
  registry_.tell_admitted(now, session.caller.claim.screen_id(), session.grant, done);
  if (session.stage == Stage::kRegistering && !registry_.reaches_a_holder(session.title)) {
    register_in_store(now, session);
  }
}

// A title on flash needs no server. The store then holds the grant in their place.
void AdmissionControl::register_in_store(Time now, const Session& session) {
  const Title* title = directory_.find(session.title);
  const std::optional<store::Date> date = store_.agreed_date(now);
  if (title == nullptr || !date) return;
  const store::Save opening =
      save_of(session.caller.claim.screen_id(), *title, session.grant, *date);
  store_.save(opening, [this, viewer = session.viewer](Time, store::SaveOutcome outcome) {
    answers_.registrations.push_back({viewer, outcome == store::SaveOutcome::kCommitted});
  });
}

void AdmissionControl::refuse_if_new(Time now, const FinalRefusal& refusal, Reason reason) {
  const ScreenId screen = refusal.caller.claim.screen_id();
  if (awaits_answer(screen)) return;
  queries_[screen] = {.title = refusal.title, .reason = reason};
  registry_.ask(now, screen, refusal.title,
                [=, this](Time then, Verdict verdict, const store::StoredGrant& grant) {
                  if (verdict == Verdict::kUnheard) {
                    queries_.erase(screen);
                  } else {
                    ask_store(then, refusal,
                              verdict == Verdict::kAdmitted ? std::optional(grant) : std::nullopt);
                  }
                });
}

// A server may have missed the close, so the store is asked about its word too.
void AdmissionControl::ask_store(Time now, const FinalRefusal& refusal,
                                 const std::optional<store::StoredGrant>& registered) {
  const Title* title = directory_.find(refusal.title);
  if (title == nullptr || (refusal.recalled && !registered)) return make_final(now, refusal);
  GrantLookup::Search search = search_for(now, refusal.caller.claim, *title);
  search.found = registered;
  search.widen_to(Scope::kEveryFilm);
  lookup_.ask(now, search, [=, this](Time then, Reply reply, const auto& found) {
    // Nobody can say yet whether the viewing is still open, so the next Want asks again.
    if (registered && search.scope == Scope::kEveryWitness && reply == Reply::kSilence) {
      queries_.erase(search.screen);
      return;
    }
    if (!vouch(then, refusal, found)) make_final(then, refusal);
  });
}

bool AdmissionControl::vouch(Time now, const FinalRefusal& refusal,
                             const std::optional<store::StoredGrant>& found) {
  const ScreenId screen = refusal.caller.claim.screen_id();
  if (!found || changes_film(now, screen, refusal.title, nullptr) ||
      !is_in_force(*found, screen.first, store_.stop_list(), boxes_.date(now))) {
    return false;
  }
  ++counters_["vouched_for"];
  queries_[screen] = {refusal.title, found, now + kFindingKeptFor};
  return true;
}

void AdmissionControl::make_final(Time now, const FinalRefusal& refusal) {
  const ScreenId screen = refusal.caller.claim.screen_id();
  const auto query = queries_.extract(screen);
  const Reason reason = query ? query.mapped().reason : Reason::kLetIn;
  Refusal& sent = answers_.refusals.emplace_back(refusal).refusal;
  if (reason == Reason::kBusy) sent.retry_after = waiting_room_.add(now, screen, refusal.title);
  refused_[screen] = {refusal.session, sent, reason, now + kRefusalStands};
}

AdmissionControl::Answers AdmissionControl::take_answers(Time now) {
  lookup_.advance(now);
  return std::exchange(answers_, {});
}

void AdmissionControl::remember(Time now, const Session& session, Ending ending) {
  Past& past = past_[session.caller.claim.screen_id()];
  const store::Date began = session.report.name.began;
  if (session.reported && !past.is_of(session.id, began)) past.records.spend(now, 1);
  past = {session.id,   now,   now,       registered_title(session), past.sessions,
          past.records, began, past.film, past.changes_film_until};
  past.sessions.spend(now, 1);
  if (ending == Ending::kLeft) past.ignored_until += kIgnoreLeft;
  if (ending == Ending::kReplaced) past.ignored_until += kIgnoreReplaced;
  if (!session.admitted()) return;
  past.film = film_of(session.title);
  past.changes_film_until = ending == Ending::kReplaced ? now + kLingerForSearch : now;
  // A rebooted box that is trying one node after another may be known to this one alone.
  const bool searching = session.standing == Standing::kRebooted && session.lacks_credentials;
  if (ending == Ending::kLeft && searching) past.admitted_until += kLingerForSearch;
  if (ending == Ending::kForgotten) past.admitted_until += kLinger;
}

void AdmissionControl::tidy(Time now) {
  absl::erase_if(past_, [now](const auto& entry) {
    const Past& past = entry.second;
    return now >= std::max({past.ignored_until, past.admitted_until, past.changes_film_until,
                            past.sessions.open_at(), past.records.full_at()});
  });
  const auto has_lapsed = [now](const auto& entry) { return now >= entry.second.until; };
  absl::erase_if(queries_, has_lapsed);
  absl::erase_if(refused_, has_lapsed);
  waiting_room_.tidy(now);
  flights_.tidy(now);
}

}  // namespace kvod::access
