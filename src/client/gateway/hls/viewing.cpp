#include "client/gateway/hls/viewing.h"

#include <fmt/core.h>

#include <algorithm>

namespace kvod::gateway::hls {
namespace {

using namespace std::chrono_literals;
using Outcome = Answer::Outcome;
using Kind = Resource::Kind;

// An admitted player waits for as long as it likes: at an error it would skip the segment, or stop.
constexpr Duration kLongestOpening = 30s;
constexpr Duration kStorePatience = 3s;
constexpr Duration kQuiet = 5s;
constexpr Duration kDatingLag = 1500ms;  // a box dates a named place when it next wakes
constexpr Duration kFrozen = 3s;
constexpr Duration kRenditionInUse = 10s;

constexpr Seconds kMostAhead = 6;          // of the box's clock
constexpr SegmentIndex kMostInFlight = 2;  // beside the one that a player needs next
constexpr Seconds kCloseEnough = 2;        // the box need not jump for this
// A viewer whose player has skipped ahead by itself goes back or leaves within this.
constexpr Seconds kTimeToObject = 60;

Outcome outcome_of(const settop::Notice& refusal) {
  if (refusal.refusal == box::Refusal::kNoSuchTitle) return Outcome::kNotFound;
  return refusal.may_pass() ? Outcome::kUnavailable : Outcome::kForbidden;
}

Outcome outcome_of(std::optional<box::CloseReason> reason) {
  using enum box::CloseReason;
  if (reason == kTitleErased) return Outcome::kNotFound;
  const bool forbidden = reason == kBlocked || reason == kTokenRejected || reason == kNotAllowed;
  return forbidden ? Outcome::kForbidden : Outcome::kDisplaced;
}

void reply_to(const Request& request, Answer answer) {
  if (const auto reply = request.reply.lock()) (*reply)(std::move(answer));
}

}  // namespace

Viewing::Viewing(double kbps, Remote& remote, Cache& cache)
    : kbps_(kbps), remote_(remote), cache_(cache) {}

void Viewing::ask(Time now, Request request) {
  busy_at_ = now;
  hung_up_ = walked_away_ = false;
  if (now >= may_reopen_at_) {
    may_reopen_at_ = kNever;
    stage_ = Stage::kShut;
  }
  if (is_over()) {
    // Such a player would be let in again far from where it was stopped.
    if (request.capacity.skips_errors && may_reopen_at_ != kNever) may_reopen_at_ = now + kQuiet;
    return reply_to(request, last_word_);
  }
  waiting_.push_back({std::move(request), now});
  advance(now);
}

void Viewing::hung_up(Time now) {
  hung_up_ = true;
  estimate_.hung_up(now);
}

void Viewing::is_at(Time now, Seconds place) {
  estimate_.is_at(now, place, title_.timeline.length());
  chose_place_ = true;
  came_back_ &= !estimate_.has_played();
  advance(now);
}

void Viewing::left(Time now, std::optional<Seconds> place) {
  hung_up(now);
  if (!place) return;
  // That corrects the last estimate, and is no later act: the player may have been paused for long.
  stopped_at_ = std::min(now, reported_at_ + kDatingLag);
  is_at(now, *place);
}

void Viewing::tune(const Title& title, std::string folder) {
  title_ = title;
  folder_ = std::move(folder);
}

void Viewing::tell(Time now, const settop::Notice& notice) {
  using enum settop::Notice::Kind;
  if (is_over()) return;
  if (notice.kind == kAdmitted) {
    admit(now, notice.frame);
  } else if (notice.kind == kRefused) {
    refuse_all(Stage::kShut, {outcome_of(notice), notice.text});
  } else if (notice.kind == kClosed) {
    const Outcome outcome = outcome_of(notice.close_reason);
    refuse_all(Stage::kOver, {outcome, notice.text});
    if (outcome == Outcome::kForbidden) may_reopen_at_ = now + kQuiet;
  } else if (notice.kind == kPlaying) {
    steering_->started_at(notice.frame);
  } else if (notice.kind == kGap) {
    steering_->passed_over(now, notice.frame, notice.count);
  }
  advance(now);
}

void Viewing::presented(Time now, FrameIndex frame) {
  if (stage_ != Stage::kOpen) return;
  steering_->presented(frame);
  if (std::exchange(awaits_clock_, false)) advance(now);
}

void Viewing::arrived(Time now, TitleId title, BlockIndex block, Cache::Ref package) {
  if (stage_ == Stage::kOpening) borrowed_[block] = package;
  if (stage_ != Stage::kOpen || title != title_.id) return;
  if (!package) {
    return refuse_all(Stage::kOver, {Outcome::kNotFound, "this title is not real video"});
  }
  steering_->arrived(now, block, std::move(package));
  advance(now);
}

// A viewing that begins again resumes if it can, since the player's picture is at the saved place
// and not at the segment that it asks for.
void Viewing::open(Time now, const Request& request) {
  const bool is_first_try = std::exchange(stage_, Stage::kOpening) == Stage::kShut;
  const bool resumes = is_first_try && request.resource.kind != Kind::kMaster;
  const std::optional<FrameIndex> frame = resumes ? std::nullopt : frame_named_by(request);
  knows_place_ = is_first_try || !frame;
  reads_store_ = !frame;
  resumes_until_ = resumes ? now + kStorePatience : kNever;
  if (is_first_try || frame) remote_.open(frame);
}

std::optional<FrameIndex> Viewing::frame_named_by(const Request& request) const {
  const std::optional<Timeline> timeline = remote_.timeline();
  if (!timeline) return std::nullopt;
  if (request.resource.kind == Kind::kSegment) {
    const Segments segments(*timeline);
    return timeline->first_frame(
        segments.first_block(std::min(request.resource.segment, segments.count() - 1)));
  }
  if (!request.start) return std::nullopt;
  return timeline->frame_at(std::min(*request.start, timeline->length()));
}

void Viewing::admit(Time now, FrameIndex frame) {
  stage_ = Stage::kOpen;
  segments_.emplace(title_.timeline);
  steering_.emplace(title_, frame, remote_, cache_);
  for (const auto& [block, package] : std::exchange(borrowed_, {})) {
    if (package == cache_.find(title_.id, block)) steering_->arrived(now, block, package);
  }
  buffer_.emplace(now, *segments_);
  saved_ = reads_store_ ? std::optional(frame) : std::nullopt;
  estimate_ = {now, title_.timeline.time_of(frame)};
  saw_master_ = in_last_moments_ = false;
  resumes_until_ = kNever;
  remote_.delivered(delivered_ = 0);
  reported_.reset();
  cursors_.clear();
  for (Waiting& waiting : waiting_) waiting.noted = false;
}

void Viewing::refuse_all(Stage next, const Answer& answer) {
  stage_ = next;
  last_word_ = answer;
  steering_.reset();
  borrowed_.clear();
  for (const Waiting& waiting : std::exchange(waiting_, {})) reply_to(waiting.request, answer);
}

void Viewing::advance(Time now) {
  const Time before = std::exchange(advanced_at_, now);
  if (is_admitted() && now > before + kFrozen) freeze_ = {before, now + kFrozen};
  if (!waiting_.empty()) busy_at_ = now;
  const auto is_given_up = [](const Waiting& waiting) { return waiting.request.reply.expired(); };
  if (std::erase_if(waiting_, is_given_up) > 0 && waiting_.empty()) walked_away_ = true;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    Waiting& waiting = *next;
    if (stage_ == Stage::kShut || (stage_ == Stage::kOpening && now >= resumes_until_)) {
      open(now, waiting.request);
    }
    std::optional<Answer> answer = is_admitted() ? try_to_answer(now, waiting) : std::nullopt;
    if (!is_admitted() && now >= waiting.since + kLongestOpening) {
      answer = {Outcome::kUnavailable, "the cluster does not answer"};
    }
    if (answer) reply_to(waiting.request, *answer);
    next = answer ? waiting_.erase(next) : std::next(next);
  }
  if (stage_ != Stage::kOpen) return;
  report_place(now);
  steer(now);
}

std::optional<Answer> Viewing::try_to_answer(Time now, Waiting& waiting) {
  const Request& request = waiting.request;
  if (!request.resource.exists_in(title_)) {
    return Answer{Outcome::kNotFound, "the film has no such track or segment"};
  }
  if (request.resource.kind == Kind::kSubtitles) return Answer{.subtitles_of = title_.id};
  if (request.resource.kind != Kind::kSegment) return playlist(now, request);
  if (!std::exchange(waiting.noted, true)) note(now, request);
  return segment(now, request);
}

Answer Viewing::playlist(Time now, const Request& request) {
  const Timeline& timeline = title_.timeline;
  const Seconds last = timeline.time_of(timeline.frames - 1);
  const Start start{std::min(request.start.value_or(estimate_.place()), last), request.trim};
  if (request.resource.kind == Kind::kSubtitlePlaylist) {
    return {.text = subtitle_playlist(title_, request.resource.rendition, start)};
  }
  if (request.resource.kind == Kind::kPlaylist) {
    return {.text = media_playlist(title_, request.resource.rendition, start)};
  }
  saw_master_ = true;
  chose_place_ = request.start.has_value();
  if (request.start) estimate_ = {now, start.position};
  const std::string folder =
      saved_ ? fmt::format("{}{}{}", folder_, kResumeMark, *saved_) : folder_;
  return {.text = master_playlist(title_, kbps_, request.in_folder ? "." : folder, start)};
}

bool Viewing::is_seek(const Resource& resource) const {
  const auto cursor = cursors_.find(resource.rendition);
  return cursor == cursors_.end() ||
         std::abs(resource.segment - cursor->second.next) > kMostInFlight;
}

void Viewing::note(Time now, const Request& request) {
  const Resource& resource = request.resource;
  if (resource.rendition == kKeyFrames && first_missing(resource)) {
    steering_->jump(segments_->first_block(resource.segment));
  }
  if (resource.rendition == kMainRendition) {
    if (is_seek(resource)) follow_seek(now, request);
    estimate_.asked(now, segments_->start_of(resource.segment), request.buffered);
  }
  cursors_[resource.rendition] = {resource.segment + 1, now};
}

void Viewing::follow_seek(Time now, const Request& request) {
  const Resource& resource = request.resource;
  const Seconds from = segments_->start_of(resource.segment);
  const bool is_first = !cursors_.contains(kMainRendition);
  // A player that outlived its gateway goes on with a buffer that begins at its saved place.
  // That place may be stale, so one that comes back far beyond it may not have sought.
  came_back_ = is_first && !saw_master_;
  place_untouched_ = saved_ && saved_ == request.resumed_at;
  had_chosen_ = came_back_ && (chose_place_ || had_chosen_place(request));
  chose_place_ &= !came_back_;
  const Seconds earliest = came_back_ && (!knows_place_ || from > estimate_.place())
                               ? buffer_->earliest_picture(resource.segment, request.capacity)
                               : buffer_->earliest_target(resource.segment, request.capacity);
  const bool goes_on = is_first && knows_place_ && earliest <= estimate_.place() &&
                       segments_->at(estimate_.place()) <= resource.segment;
  const bool may_have_skipped =
      came_back_ && request.capacity.skips_errors && !goes_on && from > estimate_.place();
  doubted_until_ = may_have_skipped ? from + kTimeToObject : 0;
  if (!goes_on) {
    estimate_ = {now, earliest};
    // Many players begin at the film's start, whatever the playlist says, and one that comes back
    // may be such a player still.
    chose_place_ = !is_first || (saw_master_ && resource.segment > 0);
  }
  gaps_.clear();
  if (std::abs(from - steering_->clock()) > kCloseEnough) {
    steering_->jump(segments_->first_block(resource.segment));
  }
}

// A player that began at 0 unasked has left the saved place as it was.
bool Viewing::had_chosen_place(const Request& request) const {
  return saved_ && request.resumed_at ? saved_ != request.resumed_at : request.buffered.has_value();
}

// Only a slate tells every player's viewer of a gap. At an error or a mark in the playlist, some
// skip in silence and others stop.
std::optional<Answer> Viewing::segment(Time now, const Request& request) {
  const Resource& resource = request.resource;
  const Seconds from = segments_->start_of(resource.segment);
  const bool key_frame = resource.rendition == kKeyFrames;
  Answer answer;
  if (const auto missing = first_missing(resource)) {
    if (steering_->is_gap(now, *missing)) gaps_.insert(resource.segment);
    if (!gaps_.contains(resource.segment)) return std::nullopt;
    answer = {Outcome::kGap, fmt::format("the film has a gap at {:.2f} s", from)};
  } else if (!key_frame && from > steering_->clock() + kMostAhead) {
    awaits_clock_ = true;
    return std::nullopt;
  }

  const bool gap = answer.outcome == Outcome::kGap;
  std::size_t bytes = 0;
  for (auto [block, end] = blocks_of(resource); block < end; ++block) {
    const Cache::Ref& package =
        answer.packages.emplace_back(gap ? slate(block) : steering_->find(block));
    if (!package) return std::nullopt;  // the cache has dropped it this instant
    if (resource.rendition == kMainRendition) picture_counter_ = package->last_counter;
    const ByteView stream = package->renditions[key_frame ? kMainRendition : resource.rendition];
    answer.film.push_back(key_frame ? stream.first(package->key_frame_bytes) : stream);
    bytes += stream.size();
  }
  if (resource.rendition == kMainRendition) {
    const SegmentIndex next = resource.segment + 1;
    const Seconds until = segments_->start_of(next);
    buffer_->give(now, resource.segment, bytes);
    const Seconds passed = buffer_->earliest_picture(next, request.capacity);
    estimate_.has_passed(passed, buffer_->given_at(passed));
    estimate_.delivered(now, until, next == segments_->count());
    if (!gap) remote_.delivered(delivered_ += title_.timeline.frame_at(until - from));
  }
  return answer;
}

Cache::Ref Viewing::slate(BlockIndex block) const {
  const Cache::Ref next = steering_->find(block + 1);
  return cache_.slate(title_, block,
                      {picture_counter_, next ? std::optional(next->first_counter) : std::nullopt});
}

std::pair<BlockIndex, BlockIndex> Viewing::blocks_of(const Resource& resource) const {
  const BlockIndex first = segments_->first_block(resource.segment);
  return {first, resource.rendition == kKeyFrames ? first + 1
                                                  : segments_->first_block(resource.segment + 1)};
}

std::optional<BlockIndex> Viewing::first_missing(const Resource& resource) const {
  for (auto [block, end] = blocks_of(resource); block < end; ++block) {
    if (!steering_->find(block)) return block;
  }
  return std::nullopt;
}

// The box serves the request that has waited longest.
void Viewing::steer(Time now) {
  SegmentIndex earliest = segments_->count();
  SegmentIndex furthest = 0;
  const auto include = [&](SegmentIndex segment) {
    earliest = std::min(earliest, segment);
    furthest = std::max(furthest, segment);
  };
  Time newest;
  for (const auto& [rendition, cursor] : cursors_) newest = std::max(newest, cursor.asked_at);
  for (const auto& [rendition, cursor] : cursors_) {
    if (cursor.asked_at + kRenditionInUse >= newest) include(cursor.next);
  }
  if (cursors_.empty()) include(segments_->at(estimate_.place()));
  for (const Waiting& waiting : waiting_) include(waiting.request.resource.segment);
  steering_->release_before(segments_->first_block(earliest));

  if (waiting_.empty()) return steering_->idle(segments_->start_of(furthest));
  const Resource& resource = waiting_.front().request.resource;
  steering_->bring(now, first_missing(resource).value_or(blocks_of(resource).first),
                   kMostAhead + (kMostInFlight + 2) * segments_->usual_length());
}

void Viewing::report_place(Time now) {
  const auto main = cursors_.find(kMainRendition);
  if (main == cursors_.end()) return;
  if (quiet_for(now) >= kQuiet && main->second.next < segments_->count()) {
    estimate_.went_quiet(!hung_up_);
  }
  // A film that has been seen starts over next time.
  const bool finished = estimate_.has_finished(now);
  if (came_back_ && estimate_.place() < doubted_until_) return;
  const bool is_last = estimate_.is_in_last_moments(now);
  if (std::exchange(in_last_moments_, is_last) != is_last) remote_.set_in_last_moments(is_last);
  // A paused player comes back by itself, to fill its buffer.
  const bool awaits_play = came_back_ && (estimate_.reports() || !place_untouched_);
  if (awaits_play && !estimate_.has_played() && !finished) return;
  chose_place_ |= had_chosen_ && estimate_.has_played();
  const FrameIndex frame = finished ? 0 : title_.timeline.frame_at(estimate_.place());
  const bool turned = std::exchange(finished_, finished) != finished;
  if (std::exchange(reported_, frame) != frame || turned) {
    Time at = stopped_at_.value_or(finished ? now : estimate_.reached_at());
    // What waited for a gateway that stood still is no later than another screen's save meanwhile.
    if (at < freeze_.caught_up_at) at = std::min(at, freeze_.began_at);
    remote_.reached(frame, chose_place_ || finished, at);
    reported_at_ = now;
  }
}

}  // namespace kvod::gateway::hls
