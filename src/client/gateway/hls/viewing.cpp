#include "client/gateway/hls/viewing.h"

#include <fmt/core.h>

#include <algorithm>

namespace kvod::gateway::hls {
namespace {

using namespace std::chrono_literals;
using Outcome = Answer::Outcome;
using Kind = Resource::Kind;

// FFmpeg skips a segment that fails, so it is better to keep it waiting through an outage.
constexpr Duration kLongestWait = 30s;
constexpr Duration kQuiet = 5s;
constexpr Duration kRenditionInUse = 10s;

constexpr Seconds kMostAhead = 6;          // of the box's clock
constexpr SegmentIndex kMostInFlight = 2;  // beside the one that a player needs next
constexpr Seconds kCloseEnough = 2;        // the box need not jump for this
constexpr Seconds kDeepestBuffer = 60;

Outcome outcome_of(const settop::Notice& refusal) {
  if (refusal.refusal == box::Refusal::kNoSuchTitle) return Outcome::kNotFound;
  return refusal.may_pass() ? Outcome::kUnavailable : Outcome::kForbidden;
}

void reply_to(const Request& request, Answer answer) {
  if (const auto reply = request.reply.lock()) (*reply)(std::move(answer));
}

}  // namespace

Viewing::Viewing(Setup setup, Remote& remote, Cache& cache)
    : setup_(std::move(setup)), remote_(remote), cache_(cache) {}

void Viewing::ask(Time now, Request request) {
  busy_at_ = now;
  hung_up_ = false;
  if (is_over()) return reply_to(request, last_word_);
  waiting_.push_back({std::move(request), now});
  advance(now);
}

void Viewing::tell(Time now, const settop::Notice& notice) {
  using enum settop::Notice::Kind;
  if (is_over()) return;
  if (notice.kind == kAdmitted) {
    admit(now, notice.frame);
  } else if (notice.kind == kRefused && notice.refusal == box::Refusal::kStoreDown) {
    remote_.open(0);
  } else if (notice.kind == kRefused) {
    refuse_all(Stage::kShut, {outcome_of(notice), notice.text});
  } else if (notice.kind == kClosed && notice.close_reason == box::CloseReason::kEnd) {
    stage_ = Stage::kPlayedOut;
  } else if (notice.kind == kClosed) {
    const bool forbidden = notice.close_reason == box::CloseReason::kBlocked ||
                           notice.close_reason == box::CloseReason::kTokenRejected ||
                           notice.close_reason == box::CloseReason::kNotAllowed;
    refuse_all(Stage::kOver, {forbidden ? Outcome::kForbidden : Outcome::kDisplaced, notice.text});
  } else if (notice.kind == kPlaying) {
    steering_->started_at(notice.frame);
  } else if (notice.kind == kGap) {
    steering_->presented(std::min(notice.frame + notice.count, title_.timeline.frames - 1));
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

// It always resumes, even to go elsewhere at once: a viewer who was watching is then no newcomer.
void Viewing::open() {
  stage_ = Stage::kOpening;
  remote_.open(std::nullopt);
}

void Viewing::admit(Time now, FrameIndex frame) {
  stage_ = Stage::kOpen;
  segments_.emplace(title_.timeline);
  steering_.emplace(title_, frame, remote_, cache_);
  for (const auto& [block, package] : std::exchange(borrowed_, {})) {
    if (package == cache_.find(title_.id, block)) steering_->arrived(now, block, package);
  }
  estimate_ = PlaceEstimate(title_.timeline.time_of(frame));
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

bool Viewing::needs_a_box(const Request& request) const {
  const Resource& resource = request.resource;
  if (stage_ != Stage::kPlayedOut) return stage_ == Stage::kShut;
  return resource.kind == Kind::kSegment && resource.exists_in(title_) &&
         (is_seek(resource) || first_missing(resource));
}

void Viewing::advance(Time now) {
  if (!waiting_.empty()) busy_at_ = now;
  std::erase_if(waiting_, [](const Waiting& waiting) { return waiting.request.reply.expired(); });
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    Waiting& waiting = *next;
    if (needs_a_box(waiting.request)) open();
    std::optional<Answer> answer = is_admitted() ? try_to_answer(now, waiting) : std::nullopt;
    if (!answer && now >= waiting.since + kLongestWait) {
      answer = {Outcome::kUnavailable, "the cluster sends no film"};
    }
    if (answer) reply_to(waiting.request, *answer);
    next = answer ? waiting_.erase(next) : std::next(next);
  }
  if (stage_ != Stage::kOpen) return;
  report_place(now);
  steer();
}

std::optional<Answer> Viewing::try_to_answer(Time now, Waiting& waiting) {
  const Request& request = waiting.request;
  if (!request.resource.exists_in(title_)) {
    return Answer{Outcome::kNotFound, "the film has no such track or segment"};
  }
  if (request.resource.kind == Kind::kSubtitles) return Answer{.subtitles_of = title_.id};
  if (request.resource.kind != Kind::kSegment) return playlist(now, request);
  if (!std::exchange(waiting.noted, true)) note(now, request);
  return segment(now, request.resource);
}

Answer Viewing::playlist(Time now, const Request& request) {
  const Timeline& timeline = title_.timeline;
  const Seconds last = timeline.time_of(timeline.frames - 1);
  const Start start{std::min(request.start.value_or(estimate_.place()), last), request.trim};
  if (request.resource.kind == Kind::kSubtitlePlaylist) {
    return {.text = subtitle_playlist(title_, request.resource.rendition)};
  }
  if (request.resource.kind == Kind::kPlaylist) {
    return {.text = media_playlist(title_, request.resource.rendition, start,
                                   cache_.gaps(now, title_.id))};
  }
  saw_master_ = true;
  if (request.start) {
    chose_place_ = true;
    estimate_ = PlaceEstimate(start.position);
  }
  return {.text = master_playlist(title_, setup_.kbps, setup_.folder, start)};
}

bool Viewing::is_seek(const Resource& resource) const {
  const auto cursor = cursors_.find(resource.rendition);
  return cursor == cursors_.end() ||
         std::abs(resource.segment - cursor->second.next) > kMostInFlight;
}

void Viewing::note(Time now, const Request& request) {
  const Resource& resource = request.resource;
  const Seconds from = segments_->start_of(resource.segment);
  const BlockIndex block = segments_->first_block(resource.segment);
  if (resource.rendition == kKeyFrames && first_missing(resource)) steering_->jump(block);
  if (resource.rendition == kMainRendition && is_seek(resource)) {
    const bool is_first = !cursors_.contains(kMainRendition);
    // A player that outlived its gateway goes on with a buffer that begins at its saved place.
    const Seconds buffer = saw_master_ ? 0 : kDeepestBuffer;
    const bool goes_on = is_first && from <= estimate_.place() + buffer &&
                         segments_->at(estimate_.place()) <= resource.segment;
    if (!goes_on) estimate_ = PlaceEstimate(from);
    chose_place_ |= !is_first;
    if (std::abs(from - steering_->clock()) > kCloseEnough) steering_->jump(block);
  }
  if (resource.rendition == kMainRendition) estimate_.asked(now, request.buffered);
  cursors_[resource.rendition] = {resource.segment + 1, now};
}

std::optional<Answer> Viewing::segment(Time now, const Resource& resource) {
  const Seconds from = segments_->start_of(resource.segment);
  if (const auto missing = first_missing(resource)) return gap(now, resource, *missing);
  const bool key_frame = resource.rendition == kKeyFrames;
  if (!key_frame && from > steering_->clock() + kMostAhead) {
    awaits_clock_ = true;
    return std::nullopt;
  }

  Answer answer;
  for (auto [block, end] = blocks_of(resource); block < end; ++block) {
    const Cache::Ref& package = answer.packages.emplace_back(steering_->find(block));
    if (!package) return std::nullopt;  // the cache has dropped it this instant
    const ByteView stream = package->renditions[key_frame ? kMainRendition : resource.rendition];
    answer.film.push_back(key_frame ? stream.first(package->key_frame_bytes) : stream);
  }
  if (resource.rendition == kMainRendition) {
    estimate_.delivered(now, segments_->start_of(resource.segment + 1));
  }
  return answer;
}

// A playlist that was read before the gap was found does not mark it. An error would then end the
// film in VLC and hang hls.js, so the player gets a segment that has tables and nothing else.
std::optional<Answer> Viewing::gap(Time now, const Resource& resource, BlockIndex missing) {
  if (steering_->is_gap(now, missing)) cache_.mark_gap(now, title_.id, missing);
  const Cache::Ref later = steering_->soon_after(missing);
  if (!later || !cache_.gaps(now, title_.id).contains(missing)) return std::nullopt;
  const ByteView tables = later->tables(std::max(resource.rendition, kMainRendition));
  return Answer{
      Outcome::kGap,
      fmt::format("the film has a gap at {:.2f} s", segments_->start_of(resource.segment)),
      {tables, tables, tables},  // players look at several packets to tell the format
      {later}};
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
void Viewing::steer() {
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
  steering_->bring(first_missing(resource).value_or(blocks_of(resource).first),
                   kMostAhead + (kMostInFlight + 2) * segments_->usual_length());
}

void Viewing::report_place(Time now) {
  const auto main = cursors_.find(kMainRendition);
  if (main == cursors_.end()) return;
  if (quiet_for(now) >= kQuiet && main->second.next < segments_->count()) {
    estimate_.went_quiet(!hung_up_);
  }
  const FrameIndex frame = title_.timeline.frame_at(estimate_.place());
  if (std::exchange(reported_, frame) != frame) {
    remote_.reached(title_.timeline, frame, chose_place_);
  }
}

}  // namespace kvod::gateway::hls
