#include "service/access/reporter.h"

#include "base/core/backoff.h"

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
constexpr Duration kConfirmAfter = 5s;  // by then a box that has died is known to be lost
constexpr Duration kLongestTrial = 5s;
constexpr Duration kGuestSilence = 4500ms;  // a box checks in every 2 s

// A date outside these is no node's.
constexpr std::chrono::days kLongestSession{30};
constexpr std::chrono::days kWorstClock{1};

SessionEnd end_for(wire::RefusalCode code) {
  switch (code) {
    case wire::NOT_ALLOWED:
    case wire::KEY_WITHDRAWN:
    case wire::TITLE_ERASED:
      return SessionEnd::kNotAllowed;
    case wire::BLOCKED:
      return SessionEnd::kBlocked;
    case wire::DISPLACED:
      return SessionEnd::kDisplaced;
    default:
      return SessionEnd::kQuit;
  }
}

store::SessionReport blank_report(const auth::Claim& claim, const Title& title,
                                  std::uint64_t session, store::Date began) {
  return {.name = {claim.subscriber, session, began},
          .screen = claim.screen(),
          .screens = claim.screens(),
          .title = title.name};
}

void take_figures(store::SessionReport& report, store::Date date, const Timeline& timeline,
                  const wire::Tally& tally, const wire::Harm& harm) {
  store::SessionReport news = report;
  news.moves = tally.moves();
  // A node that was paused reads the box's word late.
  news.age = date - report.name.began;
  if (tally.has_age_ms()) {
    const auto most = static_cast<std::uint64_t>(std::max(0ms, news.age + kWorstClock).count());
    news.age = std::chrono::milliseconds(std::min(tally.age_ms(), most));
  }
  news.watched = std::chrono::round<std::chrono::milliseconds>(
      std::chrono::duration<Seconds>(timeline.time_of(tally.frames_played())));
  news.stalls = harm.stalls();
  news.gap_frames = harm.gap_frames();
  report.merge(news);
}

}  // namespace

store::SessionReport Reporter::begin(Time now, const auth::Claim& claim, const Title& title,
                                     std::uint64_t session, const wire::Tally& tally) const {
  const store::Date date = boxes_.date(now);
  const store::Date told{std::chrono::milliseconds(tally.began_ms())};
  const bool possible = told > date - kLongestSession && told < date + kWorstClock;
  return blank_report(claim, title, session, possible ? told : date);
}

store::SessionReport Reporter::by_ticket(const auth::Claim& claim, const Title& title,
                                         std::uint64_t session, std::string_view ticket) {
  const store::Date began{std::chrono::milliseconds(auth::Tickets::began_ms(ticket))};
  return blank_report(claim, title, session, began);
}

void Reporter::follow(Time now, Session& session, const wire::Want& want) const {
  store::SessionReport& report = session.report;
  if (want.tally().moves() > report.moves || session.caller.claim.screens() != report.screens) {
    session.report_at = now;
  }
  if (!want.on_trial()) session.on_trial_until = {};
  session.on_trial_until = std::min(session.on_trial_until, now + kLongestTrial);
  report.screens = session.caller.claim.screens();
  take_figures(report, boxes_.date(now), session.timeline, want.tally(), want.harm());
}

void Reporter::keep_up(Time now, Session& session) {
  if (session.stage != Stage::kAdmitted || now < session.on_trial_until) return;
  if (now < session.report_at) return;
  session.report_at = now + store::SessionReport::kEvery;
  if (std::exchange(session.reported, true)) {
    enqueue(session.report, now);
    return;
  }
  report_afresh(now, session);
  const bool is_new = session.standing == sharing::Standing::kNewcomer ||
                      session.standing == sharing::Standing::kRebooted;
  if (is_new) starting_.push_back(session.report.name.subscriber);
}

void Reporter::report_afresh(Time now, const Session& session) {
  Unanswered* entry = session.reported ? enqueue(session.report, now) : nullptr;
  if (entry != nullptr) entry->needs_confirming = true;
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
  enqueue(report, stopped || long_silent ? now : now + kTimeToTurnUp);
}

void Reporter::stand_in(Time now, store::SessionReport report, const Timeline& timeline,
                        const wire::Want& want) {
  take_figures(report, boxes_.date(now), timeline, want.tally(), want.harm());
  const auto [found, is_new] = guests_.try_emplace(report.name);
  Guest& guest = found->second;
  const bool due = is_new || now >= guest.report_at || report.moves > guest.report.moves;
  guest.report = report;
  guest.heard = now;
  // If the box has just left this node, the report that it is lost must not go.
  const auto waiting = unanswered_.find(report.name);
  const bool has_better =
      waiting != unanswered_.end() &&
      (waiting->second.report.is_final() || waiting->second.report.moves >= report.moves);
  if (!due || has_better) return;
  guest.report_at = now + (is_new ? kConfirmAfter : Duration(store::SessionReport::kEvery));
  if (Unanswered* entry = enqueue(report, now)) {
    entry->confirms = !is_new;
    entry->once = true;
  }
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
                       const wire::Save& closing, std::function<void(Time)> done) {
  const wire::Ending& ending = closing.ending();
  store::SessionReport report = by_ticket(claim, title, closing.session(), closing.ticket());
  take_figures(report, boxes_.date(now), title.timeline, ending.tally(), ending.harm());
  report.end = ending.reached_end() ? SessionEnd::kEnd : end_for(ending.stopped_by());
  enqueue(report, now + kTimeToAnswer);  // the box gives up in the end
  store_.report(report, [this, name = report.name, done = std::move(done)](Time then) {
    unanswered_.erase(name);
    done(then);
  });
}

Reporter::Unanswered* Reporter::enqueue(const store::SessionReport& report, Time due) {
  if (unanswered_.size() >= kMostUnanswered && !unanswered_.contains(report.name)) {
    ++counters_["reports_dropped"];
    return nullptr;
  }
  Unanswered& entry = unanswered_[report.name];
  entry.report.merge(report);
  entry.due = due;
  entry.once = false;
  return &entry;
}

// An older session's report may be stored after this one, which then displaces it by coming again.
void Reporter::answered(Time now, const store::SessionReport& told, bool confirming) {
  const auto found = unanswered_.find(told.name);
  if (found == unanswered_.end() || found->second.report != told) return;
  if (found->second.confirms && !confirming) return;  // a second answer to an earlier copy
  Unanswered& entry = found->second;
  if (!entry.needs_confirming || told.end != SessionEnd::kNotYet) {
    unanswered_.erase(found);
  } else if (entry.tries == 1 && told.screens > 1 && now < in_doubt_until_) {
    // It was tentative only for the outage before it, so it counts as begun when that doubt ends.
    entry = {.report = told, .due = in_doubt_until_, .needs_confirming = true};
  } else {
    entry = {.report = told, .due = now + kConfirmAfter, .confirms = true};
  }
}

bool Reporter::is_settled() const {
  return store_.stop_list().stale || std::ranges::all_of(unanswered_, [](const auto& entry) {
           return entry.second.report.end == SessionEnd::kNotYet;
         });
}

void Reporter::advance(Time now) {
  if (now < next_round_) return;
  next_round_ = now + kBetweenRounds;
  if (now >= tidy_at_) give_up_silent_guests(now);
  if (store_.stop_list().stale) in_doubt_until_ = now + kConfirmAfter;
  std::erase_if(in_flight_, [now](const auto& sent) { return now >= sent.second + kTimeToAnswer; });
  if (in_flight_.size() >= kWindow) return;
  int room = kReportsInARound;
  // A household's reports go together, so that a session that has ended displaces nobody.
  for (; !starting_.empty() && room > kReportsInARound / 2; starting_.pop_front()) {
    auto next = unanswered_.lower_bound({starting_.front()});
    while (room > 0 && next != unanswered_.end() && next->first.subscriber == starting_.front()) {
      room -= send_if_due(now, next++) ? 1 : 0;
    }
  }
  auto next = unanswered_.lower_bound(go_on_at_);
  while (room > 0 && next != unanswered_.end()) room -= send_if_due(now, next++) ? 1 : 0;
  go_on_at_ = next == unanswered_.end() ? store::SessionName{} : next->first;
}

bool Reporter::send_if_due(Time now, Queue::iterator place) {
  Unanswered& entry = place->second;
  if (now < entry.due) return false;
  // Repeats cost a store that is out of reach nothing, and it must have them soon after its return.
  if (store_.stop_list().stale) entry.repeats = 0;
  entry.due = now + kRepeat.ceiling(entry.repeats++);
  // After an outage, reports land in any order, and a session that has ended may still be seated.
  store::SessionReport report = entry.report;
  const bool in_doubt = ++entry.tries > 1 || (now < in_doubt_until_ && !entry.confirms);
  entry.needs_confirming |= in_doubt;
  // With one screen the other seats do not matter, unless this report may outlive its session.
  report.tentative = in_doubt && (report.screens > 1 || store_.stop_list().stale);
  ++counters_["reports_sent"];
  in_flight_[++sent_] = now;
  store_.report(
      report, [this, number = sent_, told = entry.report, confirming = entry.confirms](Time then) {
        in_flight_.erase(number);
        answered(then, told, confirming);
      });
  if (entry.once) unanswered_.erase(place);
  return true;
}

}  // namespace kvod::access
