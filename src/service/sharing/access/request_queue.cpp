#include "service/sharing/access/request_queue.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;
using Outcome = Starter::Outcome;
using State = Request::State;

constexpr Duration kRetryEvery = 50ms;
// Each round tries the head of the queue until so many have failed, and as many of the rest in
// turn.
constexpr int kFailuresInARound = 24;
constexpr std::size_t kPiecesPerAttempt = 250;  // beside those that it walks, for its start
// One that keeps finding its feeds of no use goes back to the queue, so that it cannot spin.
constexpr int kMostAsks = 3;
// A box whose node has lost the servers moves on well before this.
constexpr Duration kNewcomerPatience = 3s;
// Guests take more as they land than once they are regrouped, so a newcomer waits to see.
constexpr Duration kGuestsSettleIn = 1500ms;
constexpr Duration kTimeToComeBack = 3500ms;
// A crowd that lands together finds the plant full only until its first stream has been granted.
constexpr Duration kCrowdedOutAfter = 150ms;
// More than a landing's controls take before the servers next say what they have to spare.
constexpr double kAmpleViewers = 100;

}  // namespace

RequestQueue::Key RequestQueue::key_of(const Viewer& viewer) {
  return {viewer.request->priority, !viewer.request->still, viewer.request->turn, viewer.id};
}

// A guest who has pressed a key then takes nothing from those who have yet to land, and so waits
// for none of them.
bool RequestQueue::has_ample_room(const Viewer& viewer) const {
  const Film& film = *viewer.film;
  const Rate ample = kAmpleViewers * film.rate;
  return viewer.box.service_group == nullptr && !limits_.short_of_time &&
         plant_.budget().free_for(Priority::kControl) >= ample &&
         (!film.needs_servers() || servers_.spare(film) >= ample);
}

void RequestQueue::add(Viewer& viewer, Request request, Time now) {
  first_asked_at_ = std::min(first_asked_at_, now);
  if (viewer.request && viewer.request->restores_picture() && request.can_wait()) {
    viewer.deferred = {request.command, viewer.deferred ? viewer.deferred->turn : request.turn};
    if (viewer.request->state == State::kNew && has_ample_room(viewer)) attempt(viewer, {}, now);
    return;
  }
  if (viewer.request) {
    request.priority = viewer.request->priority;
    request.turn = viewer.request->turn;
    count_wait(*viewer.request, now);
    withdraw(viewer);
  }
  if (request.priority == Priority::kFailover) guests_settle_at_ = now + kGuestsSettleIn;
  viewer.request = std::move(request);
  attempt(viewer, {}, now);
}

void RequestQueue::hold(Viewer& viewer, Request request, Time now) {
  request.tried_at = now;
  viewer.request = std::move(request);
  wait(viewer, Outcome::kNoStart, false, now);
}

void RequestQueue::withdraw(Viewer& viewer) {
  if (!viewer.request) return;
  queue_.erase(key_of(viewer));
  std::erase(viewer.film->asking, &viewer);
  std::erase_if(answered_, [&](const Retry& retry) { return retry.viewer == &viewer; });
  if (queue_.empty()) first_for_plant_.reset();
  viewer.request.reset();
  viewer.deferred.reset();
}

void RequestQueue::answered(Film& film, Phase asked, const Feed* denied, Time now) {
  const auto is_asked = [asked](Phase phase) { return std::abs(phase - asked) <= kJitter; };
  std::optional<Denial> denial;
  if (denied != nullptr && denied->stream == StreamId{}) {
    denial = {denied->priority, denied->met_full_server};
  }
  for (Viewer* viewer : std::exchange(film.asking, {})) {
    const auto& awaits = viewer->request->awaits;
    if (awaits.empty() || std::ranges::any_of(awaits, is_asked)) {
      answered_.push_back({viewer, denial});
    } else {
      film.asking.push_back(viewer);
    }
  }
  retry_answered(now);
}

void RequestQueue::reconsider(Film& film, Time now) {
  for (Viewer* viewer : std::exchange(film.asking, {})) answered_.push_back({viewer});
  retry_answered(now);
}

void RequestQueue::retry_answered(Time now) {
  left_off_at_ = now;
  while (!answered_.empty() && !work_.is_spent()) {
    const Retry retry = answered_.front();
    answered_.pop_front();
    attempt(*retry.viewer, retry.denial, now);
  }
}

double RequestQueue::scale_of(const Viewer& viewer, Time now) const {
  const bool is_new =
      viewer.standing == Standing::kNewcomer && viewer.request->priority == Priority::kNewcomer;
  return is_new ? reserve_.scale_for(now, viewer.film->rate) : 1;
}

// What the admitted viewers need who have lost their pictures for want of film from the servers.
// They hold no lease meanwhile.
Rate RequestQueue::awaiting_servers() const {
  Rate streams;
  for (const auto& [key, viewer] : queue_) {
    if (viewer->request->priority != Priority::kFailover) break;
    if (viewer->request->lacks_server) streams += viewer->film->rate;
  }
  return streams;
}

// Whether the servers have no room for one more viewer, though this one may need no stream yet.
bool RequestQueue::is_barred(const Viewer& newcomer, Time now) const {
  const Film& film = *newcomer.film;
  if (newcomer.standing != Standing::kNewcomer) return false;
  // Even one whose film is on flash does not pass a control that waits.
  if (servers_.is_awaited(film, now)) return true;
  const Rate rate = scale_of(newcomer, now) * film.rate;
  if (film.is_resident(Track::kPlay)) {
    if (const Rate owed = (1 + capacity::kMostRepairShare) * awaiting_servers();
        owed > Rate{} && plant_.free_in_fair_share(Priority::kNewcomer) < owed + rate) {
      return true;
    }
    constexpr double kFew = 0.1;  // drives that follow one ranking still differ a little
    return plant_.falls_on_servers(film) > kFew &&
           (servers_.are_full(rate, now) || !servers_.could_back_flash(rate));
  }
  if (newcomer.request->state != State::kAsking && feeds_.is_choked() &&
      !feeds_.has_room_for(awaiting_servers() + rate, false)) {
    return true;
  }
  if (newcomer.request->state != State::kAsking &&
      feeds_.intake() + plant_.expected_guests() + rate > limits_.intake) {
    return true;
  }
  if (newcomer.request->has_room_on_servers) return false;
  return servers_.are_full(rate, now) || !servers_.could_bear_a_failure(limits_, rate);
}

// A node that has reached no server since its restart serves only the viewers of its flash. Their
// time counts from its first request, and the others' from its first server.
Time RequestQueue::old_viewers_back_by() const {
  const Time serves_since = started_at_ != kNever ? started_at_ : first_asked_at_;
  const Time since =
      std::max(limits_.restarted ? serves_since : Time::min(), boxes_heard_again_at_);
  return since == kNever ? kNever : since + kTimeToComeBack;
}

// A node does not know how many viewers it had before a restart, if its peers have restarted too.
// Until they have had time to come back, it lets no more newcomers try than its pool could absorb.
bool RequestQueue::must_yield(const Viewer& newcomer, Time now) {
  const bool restarting = now < old_viewers_back_by();
  if (!restarting) newcomers_ = {};
  if (newcomer.standing != Standing::kNewcomer || newcomer.request->state == State::kAsking) {
    return false;
  }
  if (!restarting) return false;
  // While they are still coming, the servers may have less to spare than that.
  newcomers_ += newcomer.film->rate;
  return newcomers_ > plant_.occupancy().pool || now < guests_settle_at_;
}

bool RequestQueue::is_first_in_group(const Viewer& viewer, const FirstByGroup& firsts) const {
  const auto first = firsts.find(viewer.box.service_group);
  return first == firsts.end() || viewer.request->state == State::kAsking ||
         key_of(viewer) <= first->second || !queue_.contains(first->second);
}

void RequestQueue::count_wait(Request& request, Time now) {
  const Time since = std::exchange(request.tried_at, now);
  if (since < now && request.priority != Priority::kNewcomer) {
    waited_.at(raw(request.cause.value_or(firsts_cause_))) += to_seconds(now - since);
  }
  request.cause = WaitCause::kServer;  // unless its try meets an obstacle at this node
}

// Returns whether it got anywhere.
bool RequestQueue::attempt(Viewer& viewer, std::optional<Denial> denial, Time now) {
  const Film& film = *viewer.film;
  work_.add(kPiecesPerAttempt + film.holds.size() + 4 * (film.feeds.size() + film.streams.size()));
  Request& request = *viewer.request;
  count_wait(request, now);
  const Key key = key_of(viewer);
  // One who outranks the feed that was denied may still ask for itself.
  const bool turned_away = denial && denial->priority <= Starter::priority_at_servers(viewer);
  const bool first =
      request.state == State::kAsking || !first_for_plant_ || key <= *first_for_plant_;
  const Starter::Terms terms{
      .may_take = first,
      .may_order = !turned_away && request.asks < kMostAsks &&
                   feeds_.has_room_for(film.rate, viewer.admitted) &&
                   feeds_.has_spare_for_a_start(),
      .may_start = first || first_awaits_ != Outcome::kNoStart,
      .scale = scale_of(viewer, now),
      .is_first_in_group = is_first_in_group(viewer, first_for_group_),
      .may_start_in_group = is_first_in_group(viewer, first_to_start_in_group_)};
  const bool barred = request.priority == Priority::kNewcomer &&
                      (is_barred(viewer, now) || must_yield(viewer, now));
  const Outcome outcome = barred ? Outcome::kNoServer : starter_.attempt(viewer, terms, now);
  queue_.erase(key);
  if (queue_.empty()) first_for_plant_.reset();
  if (outcome == Outcome::kGranted) {
    viewer.request.reset();
    results_.push_back({viewer.id, Result::Kind::kGranted});
    if (const auto control = std::exchange(viewer.deferred, std::nullopt)) {
      Request next{.command = control->command, .since = now, .turn = control->turn};
      has_ample_room(viewer) ? add(viewer, std::move(next), now)
                             : hold(viewer, std::move(next), now);
    }
  } else if (outcome == Outcome::kAsking) {
    request.state = State::kAsking;
    viewer.film->asking.push_back(&viewer);
  } else {
    wait(viewer, outcome, turned_away && denial->met_full_server, now);
    return outcome == Outcome::kSharing;
  }
  return true;
}

void RequestQueue::wait(Viewer& viewer, Outcome outcome, bool servers_full, Time now) {
  Request& request = *viewer.request;
  request.state = State::kWaiting;
  request.asks = 0;
  request.lacks_server = outcome == Outcome::kNoServer;
  const bool awaits_group = outcome == Outcome::kGroupFull || outcome == Outcome::kGroupBusy ||
                            outcome == Outcome::kNoStartInGroup;
  // The picture has stopped by now, and what the viewer has asked for may be easier to come by.
  if (viewer.deferred && now >= request.since + to_duration(kLead)) {
    request.command = std::exchange(viewer.deferred, std::nullopt)->command;
    request.plays_on = false;
  }
  if (request.priority == Priority::kNewcomer) {
    // A node that has been held up has its room back in a moment.
    const bool no_room = (outcome == Outcome::kNoRoom || outcome == Outcome::kGroupFull) &&
                         now >= guests_settle_at_ && !limits_.short_of_time;
    // A control that waits only for a start, or an old word of a server's load, soon passes.
    const bool barred = is_barred(viewer, now);
    const bool lack_room =
        servers_full ||
        (barred && servers_.are_full(scale_of(viewer, now) * viewer.film->rate, now));
    // Nor is a server full that says that it lacks time, since that may be a hiccup.
    const bool full = no_room || (lack_room && !servers_.lack_time(*viewer.film));
    // The time in which it had to yield to the node's own viewers does not count.
    const Time back_by = old_viewers_back_by();
    const Time since =
        back_by != kNever && !barred ? std::max(request.turn, back_by) : request.turn;
    if (full || now > since + kNewcomerPatience) {
      const bool unreachable =
          outcome == Outcome::kNoServer && !full && !barred && newcomers_ == Rate{};
      if (!unreachable && !awaits_group) {
        // Half of either may be the room for a failure.
        const Rate most = std::min(plant_.occupancy().capacity, servers_.largest()) / 4;
        reserve_.turned_away(now, viewer.film->rate, most);
      }
      viewer.request.reset();
      const bool lacks_time =
          outcome == Outcome::kNoServer ? servers_.lack_time(*viewer.film) : limits_.short_of_time;
      const Shortage shortage = unreachable  ? Shortage::kServer
                                : lacks_time ? Shortage::kTime
                                             : Shortage::kRoom;
      return results_.push_back({viewer.id, Result::Kind::kRefused, shortage});
    }
  }
  const Key key = key_of(viewer);
  if (outcome == Outcome::kSharing) {
    for (FirstByGroup* firsts : {&first_for_group_, &first_to_start_in_group_}) {
      const auto first = firsts->find(viewer.box.service_group);
      if (first != firsts->end() && first->second == key) firsts->erase(first);
    }
  } else if (awaits_group) {
    const auto line_up = [&](FirstByGroup& firsts) {
      if (is_first_in_group(viewer, firsts)) firsts[viewer.box.service_group] = key;
    };
    line_up(first_for_group_);
    if (outcome == Outcome::kNoStartInGroup) line_up(first_to_start_in_group_);
  } else if (outcome != Outcome::kNoServer && key <= first_for_plant_.value_or(key)) {
    first_for_plant_ = key;
    first_awaits_ = outcome;
    firsts_cause_ = request.cause.value_or(firsts_cause_);
  }
  // Otherwise all nodes are alike, and a control that moved would spend a peer's room for a
  // failure.
  const bool may_move = request.priority == Priority::kFailover ||
                        (request.priority == Priority::kControl && limits_.impairment > Rate{});
  if (outcome == Outcome::kNoRoom && may_move && now >= request.since + kCrowdedOutAfter &&
      !std::exchange(request.crowded_out, true)) {
    results_.push_back({viewer.id, Result::Kind::kCrowdedOut});
  }
  if (!std::exchange(request.delayed, true)) ++delayed_;
  if (queue_.empty()) retry_at_ = now + kRetryEvery;
  queue_.emplace(key, &viewer);
}

Rate RequestQueue::room() const {
  const Rate room = plant_.free_for_controls();
  return first_for_plant_ ? std::min(room, room_after_round_) : room;
}

Time RequestQueue::deadline() const {
  if (round_ || !answered_.empty()) return left_off_at_;
  return queue_.empty() ? kNever : retry_at_;
}

void RequestQueue::advance(Time now) {
  retry_answered(now);
  if (!round_ && !queue_.empty() && now >= retry_at_) {
    // Whoever asks a server holds a start meanwhile. If starts are short, those whom the servers
    // keep turning away sit out every other round, or they would hold them all in every one.
    sat_out_ = !sat_out_ && first_for_plant_ && first_awaits_ != Outcome::kNoRoom;
    first_for_plant_.reset();
    round_ = Round{};
  }
  while (round_ && !work_.is_spent()) {
    if (step(*round_, now)) continue;
    round_.reset();
    const bool may_start = !plant_.is_behind(now) && plant_.has_time_to_start();
    room_after_round_ = may_start ? plant_.free_for_controls() : Rate{};
    retry_at_ = now + kRetryEvery;
  }
}

bool RequestQueue::step(Round& round, Time now) {
  const auto next = queue_.upper_bound(round.at);
  if (next == queue_.end()) {
    if (!round.at_head) resume_from_ = {};
    return false;
  }
  round.at = next->first;
  const Viewer& viewer = *next->second;
  if ((sat_out_ && viewer.request->lacks_server) || viewer.awaits_lead(now)) return true;
  if (attempt(*next->second, {}, now) || ++round.failures < kFailuresInARound) return true;
  if (!round.at_head) {
    resume_from_ = round.at;
    return false;
  }
  round = {.at = std::max(round.at, resume_from_), .at_head = false};
  return true;
}

}  // namespace kvod::sharing
