#include "client/gateway/hls/viewing.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/core/error.h"
#include "client/gateway/hls/refusals.h"

namespace kvod::gateway::hls {
namespace {

using namespace std::chrono_literals;
using Outcome = Answer::Outcome;
using Kind = Resource::Kind;

// An admitted player waits for as long as it likes: at an error it would skip the segment, or stop.
constexpr Duration kLongestOpening = 30s;
constexpr Duration kTimeToMend = 20s;
constexpr Duration kLongWait = 3s;  // film from the cache comes sooner
// A stock player never says that it has left, and its connection may be a proxy's. So one that is
// silent for this long gives up its session, whether it is paused or gone.
constexpr Duration kRestsAfter = 10s;
constexpr Duration kLongestPause = 10min;  // with heartbeats, and then again at rest
constexpr Duration kHeartbeatDue = 5s;
// Reports come every second, which is too often to ask a cluster that has just refused.
constexpr Duration kBetweenTakeUps = 5s;
// The next session must find in the store whether this one's close ended the viewing.
constexpr Duration kTimeToSave = 1s;

void reply_to(const Request& request, Answer answer) {
  if (const auto reply = request.reply.lock()) (*reply)(std::move(answer));
}

bool may_follow(Viewing::State from, Viewing::State to) {
  using enum Viewing::State;
  switch (to) {
    case kShut:
      return from == kOpening || from == kDisplaced;
    case kOpening:
      return from == kShut || from == kResting;
    case kServing:
      return from == kOpening;
    case kResting:
      return from == kServing || from == kOpening;
    case kRuined:
      return from == kServing;
    default:
      return from < kDisplaced || to == kGone;
  }
}

}  // namespace

Viewing::Viewing(double kbps, PlayerSession& session, Deck& deck, Cache& cache)
    : kbps_(kbps), session_(session), deck_(deck), cache_(cache) {}

void Viewing::enter(Time now, State state, std::optional<Answer> refusal) {
  ensure(may_follow(state_, state), "an HLS viewing's states follow in order");
  if (state == State::kGone && !refusal) {
    refusal = {.outcome = Outcome::kUnavailable,
               .text = "the gateway has just ended this session; try again",
               .next_session_decides = true};
  }
  state_ = state;
  entered_at_ = now;
  last_word_ = state > State::kResting ? refusal : std::nullopt;
  if (state == State::kOpening || state == State::kServing) return;
  steering_.reset();
  borrowed_.clear();
  if (!refusal) return;
  waiting_.splice(waiting_.end(), parked_);
  for (const Waiting& waiting : std::exchange(waiting_, {})) reply_to(waiting.request, *refusal);
}

void Viewing::ask(Time now, Request request) {
  busy_at_ = now;
  if (last_word_) return reply_to(request, *last_word_);
  waiting_.push_back({std::move(request), now});
  advance(now);
}

void Viewing::hear(Time now, const PageReport& report) {
  heartbeat_at_ = now;
  const bool has_moved = report.place && reported_ && report.place != reported_;
  const bool is_news = has_moved || report.key != PageReport::Key::kNone || report.leaves;
  if (is_news || (report.place && !reported_)) busy_at_ = now;
  if (report.place) reported_ = report.place;
  if (is_admitted()) {
    heed(now, report);
  } else if (is_news && !last_word_) {
    take_up(now, report);
  }
}

// A player that holds minutes of film plays on, and may leave, with no request for more.
void Viewing::take_up(Time now, const PageReport& report) {
  if (may_open()) {
    if (now < next_take_up_ || title_.timeline.extent.empty()) return;
    open(now, {.start = reported_.value_or(0), .in_folder = true});
  }
  if (!unheeded_ || !unheeded_->leaves) unheeded_ = report;
}

void Viewing::heed(Time now, const PageReport& report) {
  tracker_->hear(now, report);
  if (!report.leaves) return;
  session_.quit();
  enter(now, State::kGone, Answer{Outcome::kForbidden, "the viewer has left; load the film again"});
}

void Viewing::tick(Time now, bool is_connected) {
  advance(now);
  if (is_admitted() && now <= heartbeat_at_.value_or(now) + kHeartbeatDue) tracker_->is_there(now);
  const State next = state_after_silence(now, is_connected);
  if (next == state_) return;
  if (state_ == State::kServing || state_ == State::kOpening) session_.suspend();
  if (next == State::kResting) tracker_->fell_silent();
  enter(now, next);
}

Viewing::State Viewing::state_after_silence(Time now, bool is_connected) const {
  const bool beats = heartbeat_at_ && now <= *heartbeat_at_ + kRestsAfter;
  const bool is_silent = now >= busy_at_ + (beats ? kLongestPause : kRestsAfter);
  const bool has_saved = now >= entered_at_ + kTimeToSave;
  switch (state_) {
    case State::kServing:
      // After its last segment, a player with no heartbeat has no other way to show that it stays.
      if (is_connected && !heartbeat_at_ && tracker_->plays_out(now)) return state_;
      return is_silent ? State::kResting : state_;
    case State::kResting:
      return now >= entered_at_ + kLongestPause ? State::kGone : state_;
    case State::kDisplaced:
      return has_saved ? State::kShut : state_;
    case State::kFailed:
      return has_saved ? State::kGone : state_;
    default:
      return is_silent ? State::kGone : state_;
  }
}

void Viewing::forget_if_resting(Time now) {
  if (state_ == State::kResting && waiting_.empty()) enter(now, State::kGone);
}

// What it knows of the player would be out of date by the time that the player came back here.
void Viewing::give_up(Time now) {
  if (state_ > State::kResting) return;
  session_.suspend();
  enter(now, State::kGone);
}

// The whole viewing ends, since a player that is refused one segment skips to the next.
void Viewing::hear_of_copies(Time now, bool are_ruined) {
  if (state_ == State::kRuined && !are_ruined) enter(now, State::kGone);
  if (!are_ruined || !is_admitted()) unruined_at_ = now;
  const auto is_stuck = [now](const Waiting& each) { return now >= each.since + kLongWait; };
  if (now < unruined_at_ + kTimeToMend || std::ranges::none_of(waiting_, is_stuck)) return;
  session_.suspend();
  enter(now, State::kRuined,
        Answer{Outcome::kUnavailable, "no server has a whole copy of this film"});
}

void Viewing::tune(const Title& title, std::string folder) {
  title_ = title;
  if (!title.variants.empty()) variants_ = variants_of(title);
  if (const Variant* own = title.find_variant(title.id)) {
    wanted_ = static_cast<VariantIndex>(own - title.variants.data());
  }
  folder_ = std::move(folder);
}

void Viewing::tell(Time now, const settop::Notice& notice) {
  using enum settop::Notice::Kind;
  if (state_ > State::kResting) return;
  if (notice.live) title_.timeline.extent = notice.live->extent;
  if (notice.kind == kAdmitted && title_.protection && title_.protection->keys.empty()) {
    session_.suspend();
    enter(now, State::kGone,
          Answer{Outcome::kUnavailable, "the gateway has yet to read this film's keys"});
  } else if (notice.kind == kAdmitted) {
    admit(now, notice.frame);
    if (const auto report = std::exchange(unheeded_, std::nullopt)) heed(now, *report);
  } else if (notice.kind == kRefused) {
    next_take_up_ = notice.may_pass() ? now + kBetweenTakeUps : kNever;
    unheeded_.reset();
    // A player that has only paused is as patient as an admitted one. The next tick tries again.
    if (tracker_ && notice.may_pass() && state_ == State::kOpening) {
      return enter(now, State::kResting);
    }
    enter(now, State::kShut, Answer{outcome_of(notice), notice.text});
  } else if (notice.kind == kClosed) {
    follow_close(now, notice);
  } else if (!is_admitted()) {
    return;  // the box said this before it was closed
  } else if (notice.kind == kPlaying) {
    steering_->started_at(notice.frame);
  } else if (notice.kind == kGap) {
    steering_->passed_over(now, notice.frame, notice.count);
  } else if (notice.kind == kNoFilm) {
    steering_->failed_to_start(now, notice.frame);
  }
  advance(now);
}

void Viewing::follow_close(Time now, const settop::Notice& notice) {
  const std::optional<box::CloseReason> reason = notice.close_reason;
  if (state_ == State::kResting &&
      (reason == box::CloseReason::kSuspended || reason == box::CloseReason::kEnd)) {
    if (unheeded_) take_up(now, *unheeded_);
    return;
  }
  const bool may_be_its_own = reason == box::CloseReason::kDisplaced && !notice.is_replaced;
  if (may_be_its_own && tracker_) {
    tracker_->lost_sight();
    cursors_ = {};
  }
  enter(now,
        may_be_its_own ? State::kDisplaced
        : reason       ? State::kStopped
                       : State::kFailed,
        Answer{.outcome = outcome_of(reason),
               .text = notice.text,
               .next_session_decides = may_be_its_own || !reason});
}

void Viewing::presented(Time now, FrameIndex frame) {
  if (!is_admitted()) return;
  steering_->presented(frame);
  if (std::exchange(awaits_clock_, false)) advance(now);
}

void Viewing::arrived(Time now, TitleId title, BlockIndex block, Cache::Ref package) {
  if (state_ == State::kOpening) borrowed_[block] = package;
  if (!is_admitted() || !title_.shares_edition_with(title)) return;
  if (!package) {
    session_.quit();
    return enter(now, State::kStopped, Answer{Outcome::kNotFound, "this title is not real video"});
  }
  steering_->arrived(title, block, std::move(package));
  progress_at_ = now;
  advance(now);
}

// A viewing that has just come to rest waits for its box to close.
bool Viewing::may_open() const {
  return (state_ == State::kShut || state_ == State::kResting) &&
         session_.stage() == PlayerSession::Stage::kShut;
}

// Only the first URL is the viewer's own choice. A player comes back to the others by itself.
void Viewing::open(Time now, const Request& request) {
  enter(now, State::kOpening);
  if (tracker_) return session_.go_on(frame_named_by(request));
  session_.open(now, frame_named_by(request),
                request.in_folder ? box::Opening::kReconnect : box::Opening::kChosen);
}

std::optional<FrameIndex> Viewing::frame_named_by(const Request& request) const {
  const Timeline& timeline = title_.timeline;
  if (request.starts_live && !request.in_folder) return box::kLiveEdge;
  if (timeline.extent.empty()) return std::nullopt;
  if (request.resource.kind == Kind::kSegment) {
    const Segments segments(timeline);
    return timeline.first_frame(
        segments.first_block(std::min(request.resource.segment, segments.count() - 1)));
  }
  // A player that comes back will name its own place, so it must not wait for the store's.
  if (!request.start && !request.resource.begins_viewing()) {
    return std::clamp<FrameIndex>(request.resumed_at.value_or(0), 0, timeline.extent.last());
  }
  if (!request.start) return std::nullopt;
  return timeline.frame_at(std::min(*request.start, timeline.length()));
}

void Viewing::admit(Time now, FrameIndex frame) {
  enter(now, State::kServing);
  unruined_at_ = now;
  delivered_.clear();
  deck_.call(Deck::Delivered{0});  // or the bill would have what the box plays meanwhile
  cursors_.forget_playlists();
  segments_.emplace(title_.timeline);
  listing_.emplace(title_, kbps_, folder_, session_);
  steering_.emplace(title_, frame, deck_, cache_);
  if (!tracker_) tracker_.emplace(now, title_.timeline, frame, session_);
  for (const auto& [block, package] : std::exchange(borrowed_, {})) {
    if (package == cache_.find(title_.id, block)) {
      steering_->arrived(title_.id, block, package);
    }
  }
}

void Viewing::advance(Time now) {
  waiting_.splice(waiting_.end(), parked_);
  if (!waiting_.empty()) busy_at_ = now;
  if (is_admitted()) steering_->jump_no_further_than(session_.furthest_jump(now));
  std::erase_if(waiting_, [](const Waiting& waiting) { return waiting.request.reply.expired(); });
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    Waiting& waiting = *next;
    if (may_open()) open(now, waiting.request);
    if (is_admitted() && listing_->awaits_the_end(now, waiting.request.resource)) {
      parked_.splice(parked_.end(), waiting_, next++);
      continue;
    }
    std::optional<Answer> answer = is_admitted() ? try_to_answer(now, waiting) : std::nullopt;
    if (!tracker_ && now >= waiting.since + kLongestOpening) {
      answer = {Outcome::kUnavailable, "the cluster does not answer"};
    }
    if (answer) reply_to(waiting.request, *answer);
    next = answer ? waiting_.erase(next) : std::next(next);
  }
  if (is_admitted()) steer(now);
}

std::optional<Answer> Viewing::try_to_answer(Time now, Waiting& waiting) try {
  const Request& request = waiting.request;
  if (auto refusal = refusal_of(request.resource, title_)) return refusal;
  // A player that has come from another gateway may have been told of a little more.
  if (!request.resource.exists_in(title_) ||
      request.resource.segment > listing_->recorded(now) + kMostInFlight) {
    return Answer{Outcome::kNotFound, "the film has no such track or segment"};
  }
  if (request.resource.kind == Kind::kSubtitles) return Answer{.subtitles_of = title_.edition_id()};
  if (request.resource.kind == Kind::kKey || request.resource.kind == Kind::kLicence) {
    tracker_->given_other_part();
    return licence_of(title_);
  }
  if (request.resource.kind == Kind::kHeader) return header(now, waiting);
  if (request.resource.kind != Kind::kSegment) return listing_->playlist(now, request, *tracker_);
  if (!variants_.empty()) {
    waiting.request.capacity =
        request.capacity.at_rate(title_.variants[request.resource.variant].peak_kbps);
  }
  if (!request.head_only && !std::exchange(waiting.noted, true)) note(now, waiting);
  return segment(now, request);
} catch (const Error& error) {
  return Answer{Outcome::kUnavailable, fmt::format("the film is damaged: {}", error.what())};
}

}  // namespace kvod::gateway::hls
