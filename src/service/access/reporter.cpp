#include "service/access/reporter.h"

#include "base/core/backoff.h"
#include "service/access/grants.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;
using store::SessionEnd;

// The boxes of a failed node must not take the store from the saves.
constexpr Duration kBetweenRounds = 40ms;
constexpr int kReportsInARound = 25;
// A slow store is sent less: no round begins while it owes this many answers.
constexpr std::size_t kWindow = 75;
constexpr Duration kTimeToAnswer = 1s;
constexpr Backoff kRepeat{kTimeToAnswer, 4s};
constexpr Duration kTidyEvery = 1s;
constexpr std::size_t kMostUnanswered = 200'000;  // days of a neighborhood's sessions

// For the box's last word, its next node or its successor to be heard first.
constexpr Duration kTimeToTurnUp = 2s;
// A store that is well answers sooner, so that the node's disk is written only in trouble.
constexpr Duration kWaitsOutsideOutbox = kTimeToTurnUp + kTimeToAnswer;
// A player that only looks at a title leaves no record.
constexpr Duration kLongestProbe = 10s;
constexpr Duration kLongestTrial = 5s;
constexpr Duration kGuestSilence = 4500ms;  // a box checks in every 2 s

constexpr std::chrono::days kWorstClock{1};
constexpr Duration kAnswerAgain = 500ms;

std::chrono::milliseconds length_of(FrameIndex frames, const Cadence& cadence) {
  return std::chrono::round<std::chrono::milliseconds>(
      std::chrono::duration<Seconds>(cadence.time_of(frames)));
}

// A gateway's box runs ahead of its player. The gateway is the operator's own, so its count of what
// the player took stands alone.
void count_sent(Time now, Session& session) {
  const std::optional<auth::Terms>& terms = session.caller.claim.terms;
  const Duration sent = terms && terms->is_gateways ? Duration() : session.meter.sent(now);
  store::SessionReport& report = session.report;
  report.sent_by_stay[report.presence.arrived] = floor<std::chrono::milliseconds>(sent);
}

// A box whose goodbye was lost can come back before its session here has lapsed. It counts one move
// for the end of a trial at this node, so any further move was to another.
bool has_been_away(const Session& session, const wire::Want& want) {
  const std::uint32_t own_move = session.on_trial_until == Time{} ? 0 : 1;
  return !session.report.sent_by_stay.empty() &&
         want.tally().moves() > session.report.moves + own_move;
}

void take_figures(store::SessionReport& report, store::Date date, const Cadence& cadence,
                  const wire::Tally& tally, const wire::Harm& harm) {
  store::SessionReport news{
      .name = report.name, .screen = report.screen, .screens = report.screens};
  news.moves = tally.moves();
  // A node that was paused reads the box's word late.
  news.age = date - report.name.began;
  if (tally.has_age_ms()) {
    const auto most = static_cast<std::uint64_t>(std::max(0ms, news.age + kWorstClock).count());
    news.age = std::chrono::milliseconds(std::min(tally.age_ms(), most));
  }
  news.received = length_of(tally.frames_played(), cadence);
  if (!tally.has_player()) {
    news.watched = news.received;
    news.stalls = harm.stalls();
  }
  const wire::PlayerTally& player = tally.player();
  if (player.has_frames_watched()) news.watched = length_of(player.frames_watched(), cadence);
  if (player.has_stalls()) news.stalls = player.stalls();
  news.gap_frames = harm.gap_frames();
  report.merge(news);
}

}  // namespace

store::SessionReport Reporter::begin(const auth::Claim& claim, const Title& title,
                                     const auth::Grant& grant) const {
  const auto own = directory_.access_nodes.find(node_);
  const bool goes_on = grant.viewing != grant.session && grant.opened < grant.began;
  return {.name = {claim.subscriber, grant.session, grant.began},
          .screen = claim.screen(),
          .screens = claim.screens(),
          .title = title.name,
          .film_id = title.film_id,
          .hub = own == directory_.access_nodes.end() ? "" : own->second.hub,
          .presence = {.opened = grant.opened,
                       .goes_on_from = goes_on ? std::optional(grant.viewing) : std::nullopt}};
}

void Reporter::note_new(Time now, const Session& session) {
  if (!store_.agreed_date(now)) guessed_.add(now, session.report.name, boxes_.date(now));
}

void Reporter::correct_dates(Time now, Session& session) {
  check_guesses(now);
  const auto error = guessed_.error_of(session.report.name).value_or(0ms);
  if (error == 0ms) return;
  session.report = redated(session.report, error);
  session.grant = redated(session.grant, error);
  session.signed_grant = boxes_.signer().sign(session.grant, session.caller.claim.screen_id());
}

// A paused box makes no save that would bring it to the store.
void Reporter::store_grant(Time now, const Session& session) {
  if (!session.reported && session.standing == sharing::Standing::kNewcomer) return;
  store_unwitnessed_grant(now, session);
}

void Reporter::store_unwitnessed_grant(Time now, const Session& session) {
  late_grants_.add(now, session.caller.claim.screen_id(), session.grant, SessionEnd::kNotYet);
}

void Reporter::follow(Time now, Session& session, const wire::Want& want) const {
  store::SessionReport& report = session.report;
  if (want.tally().moves() > report.moves || session.caller.claim.screens() != report.screens) {
    session.report_at = now;
  }
  if (has_been_away(session, want)) {
    session.meter.begin_stay(now);
    session.on_trial_until = kNever;
    report.presence.arrived = std::max(boxes_.date(now), report.presence.arrived + 1ms);
  }
  if (!want.on_trial()) session.on_trial_until = {};
  session.on_trial_until = std::min(session.on_trial_until, now + kLongestTrial);
  report.screens = session.caller.claim.screens();
  // A live edition can gain a gap while it is watched.
  if (const Title* title = directory_.find(session.title)) {
    report.missing = std::max(report.missing, length_of(title->missing_frames, session.cadence));
  }
  take_figures(report, boxes_.date(now), session.cadence, want.tally(), want.harm());
  session.meter.hear(now, boxes_.date(boxes_.arrival()), want);
  report.presence.play = session.meter.play();
  count_sent(now, session);
}

void Reporter::keep_up(Time now, Session& session) {
  if (session.stage == Stage::kAdmitted && !session.reported) {
    store::StoredGrant unplayed = to_stored(session.grant, SessionEnd::kNotYet);
    unplayed.ends = std::min(unplayed.ends, unplayed.session_began + kTimeToBegin);
    open_grants_.note(boxes_.date(now), session.caller.claim.screen_id(), unplayed);
  }
  if (session.stage != Stage::kAdmitted || now < session.on_trial_until) return;
  if (session.reported) answer_roll_call(now, session.report, session.answered_with);
  if (now < session.report_at) return;
  const bool starts = !session.reported && (session.standing == sharing::Standing::kNewcomer ||
                                            session.standing == sharing::Standing::kRebooted);
  if (starts && !session.meter.play() && session.meter.sent(now) < kLongestProbe) return;
  session.report_at = now + store::SessionReport::kEvery;
  session.reported = true;
  enqueue(session.report, now);
  if (starts) urgent_.push_back(session.report.name);
}

void Reporter::answer_roll_call(Time now, const store::SessionReport& report,
                                store::Date& answered_with) {
  const std::optional<store::Play>& play = report.presence.play;
  const auto called = store_.stop_list().roll_call_for(report.name, report.presence.node);
  if (!called || !play || play->until < *called) return;
  if (answered_with >= *called && play->until < answered_with + kAnswerAgain) return;
  answered_with = play->until;
  enqueue(report, now);
  urgent_.push_back(report.name);
}

void Reporter::report_afresh(Time now, const Session& session) {
  if (session.reported) enqueue(session.report, now);
}

void Reporter::finish(Time now, const Session& session,
                      std::optional<wire::RefusalCode> stopped_by) {
  if (!session.reported) return;
  // What has displaced it may be the same box, rebooted, and it may have a token of the new key by
  // now. One that has stopped will say so itself.
  const bool stopped =
      stopped_by && *stopped_by != wire::DISPLACED && *stopped_by != wire::KEY_WITHDRAWN;
  store::SessionReport report = session.report;
  report.end = stopped ? end_for(*stopped_by) : SessionEnd::kLost;
  const bool long_silent = now >= session.heard + 2 * kTimeToTurnUp;
  enqueue(report, stopped || long_silent ? now : now + kTimeToTurnUp, &session.grant);
}

void Reporter::stand_in(Time now, store::SessionReport report, const Cadence& cadence,
                        const wire::Want& want) {
  take_figures(report, boxes_.date(now), cadence, want.tally(), want.harm());
  const auto [found, is_new] = guests_.try_emplace(report.name);
  Guest& guest = found->second;
  const bool due = is_new || now >= guest.report_at || report.moves > guest.report.moves;
  guest.meter.hear(now, boxes_.date(boxes_.arrival()), want);
  report.presence.play = guest.meter.play();
  guest.report = report;
  guest.heard = now;
  answer_roll_call(now, report, guest.answered_with);
  if (!due) return;
  guest.report_at = now + store::SessionReport::kEvery;
  enqueue(report, now);
}

// A box that lives on has counted a move, which makes this report void.
void Reporter::give_up_silent_guests(Time now) {
  tidy_at_ = now + kTidyEvery;
  for (auto next = guests_.begin(); next != guests_.end();) {
    const auto here = next++;
    if (now < here->second.heard + kGuestSilence) continue;
    here->second.report.end = SessionEnd::kLost;
    enqueue(here->second.report, now);
    guests_.erase(here);
  }
}

void Reporter::pass_on(Time now, const auth::Claim& claim, const Title& title,
                       const auth::Grant& grant, const wire::Ending& ending,
                       std::function<void(Time)> done) {
  store::SessionReport report = begin(claim, title, grant);
  take_figures(report, boxes_.date(now), title.timeline, ending.tally(), ending.harm());
  report.end = end_for(ending);
  // The box gives up in the end. This node's own last report goes with the box's, in one write.
  if (Unanswered* entry = enqueue(report, now + kTimeToAnswer, &grant)) {
    if (!ending.keeps_grant()) entry->end_of_grant = report.end;
    ++entry->tries;
    report = entry->report;
  }
  const auto error = guessed_.error_of(report.name);
  if (!error) return;
  store_.report(redated(report, *error), [this, report, done = std::move(done)](Time then) {
    answered(then, report);
    done(then);
  });
}

Reporter::Unanswered* Reporter::enqueue(const store::SessionReport& report, Time due,
                                        const auth::Grant* grant) {
  if (unanswered_.size() >= kMostUnanswered && !unanswered_.contains(report.name)) {
    ++counters_["reports_dropped"];
    return nullptr;
  }
  Unanswered& entry = unanswered_[report.name];
  entry.report.merge(report);
  entry.report.presence = report.presence;
  entry.due = due;
  if (outbox_ != nullptr) changed_.insert(report.name);
  if (grant != nullptr) entry.grant = *grant;
  return &entry;
}

void Reporter::answered(Time now, const store::SessionReport& told) {
  const auto found = unanswered_.find(told.name);
  if (found == unanswered_.end() || found->second.report != told) return;
  const Unanswered& entry = found->second;
  if (told.end != SessionEnd::kNotYet && entry.grant && entry.tries > 1) {
    const auth::Grant grant = redated(*entry.grant, guessed_.error_of(told.name).value_or(0ms));
    late_grants_.add(now, {told.name.subscriber, told.screen}, grant, entry.end_of_grant);
  }
  if (entry.is_in_outbox) outbox_->erase(told.name);
  unanswered_.erase(found);
}

// Their sessions ended with the last process. A box that plays on overrules that, as after a move.
void Reporter::take_up_inherited(Time now) {
  for (OwedReport& owed : std::exchange(inherited_, {})) {
    store::SessionReport& report = owed.report;
    report.end = std::max(report.end, SessionEnd::kLost);
    if (owed.date_is_guessed) guessed_.inherit(now, report.name, boxes_.guess_date(now));
    const auto [entry, is_new] = unanswered_.try_emplace(report.name, Unanswered{owed, now});
    if (!is_new) entry->second.report.merge(report);
    entry->second.tries = 1;
    entry->second.is_in_outbox = true;
  }
}

void Reporter::fill_outbox(Time now) {
  const store::StopList& list = store_.stop_list();
  if (list.stale || list.stale_slices.any()) {
    ripening_.merge(changed_);
  } else if (now < ripe_at_) {
    return;
  }
  ripe_at_ = now + kWaitsOutsideOutbox;
  for (const store::SessionName& name : std::exchange(ripening_, std::exchange(changed_, {}))) {
    const auto found = unanswered_.find(name);
    if (found == unanswered_.end()) continue;
    found->second.date_is_guessed = !guessed_.error_of(name);
    found->second.is_in_outbox = true;
    outbox_->put(found->second);
  }
}

bool Reporter::is_settled() const {
  return std::ranges::all_of(unanswered_, [this](const auto& entry) {
    return entry.second.report.end == SessionEnd::kNotYet ||
           store_.stop_list().is_stale_for(entry.first.subscriber);
  });
}

void Reporter::check_guesses(Time now) {
  if (guessed_.empty()) return;
  if (const auto agreed = store_.agreed_date(now)) guessed_.check(now, *agreed);
}

void Reporter::advance(Time now) {
  if (now < next_round_) return;
  take_up_inherited(now);
  check_guesses(now);
  fill_outbox(now);
  next_round_ = now + kBetweenRounds;
  if (now >= tidy_at_) give_up_silent_guests(now);
  std::erase_if(in_flight_, [now](const auto& sent) { return now >= sent.second + kTimeToAnswer; });
  if (in_flight_.size() >= kWindow) return;
  int room = kReportsInARound;
  for (; !urgent_.empty() && room > kReportsInARound / 2; urgent_.pop_front()) {
    const auto found = unanswered_.find(urgent_.front());
    if (found != unanswered_.end() && send_if_due(now, found)) --room;
  }
  auto next = unanswered_.lower_bound(go_on_at_);
  while (room > 0 && next != unanswered_.end()) room -= send_if_due(now, next++) ? 1 : 0;
  go_on_at_ = next == unanswered_.end() ? store::SessionName{} : next->first;
  late_grants_.send(now, room);
}

bool Reporter::send_if_due(Time now, Queue::iterator place) {
  Unanswered& entry = place->second;
  if (now < entry.due) return false;
  ++entry.tries;
  // Reports for a group that is out of reach would fill the window, and hold up the other groups'.
  const store::StopList& list = store_.stop_list();
  if (!list.stale && list.is_stale_for(place->first.subscriber)) return false;
  const auto error = guessed_.error_of(place->first);
  if (!error) return false;
  // Repeats cost a store that is out of reach nothing, and it must have them soon after its return.
  if (list.stale) entry.repeats = 0;
  entry.due = now + kRepeat.ceiling(entry.repeats++);
  // A store that is out of reach may hold the report for long, so it is given no proof of play.
  store::SessionReport report = redated(entry.report, *error);
  if (list.stale) report.presence.play.reset();
  ++counters_["reports_sent"];
  in_flight_[++sent_] = now;
  store_.report(report, [this, number = sent_, told = entry.report](Time then) {
    in_flight_.erase(number);
    answered(then, told);
  });
  return true;
}

}  // namespace kvod::access
