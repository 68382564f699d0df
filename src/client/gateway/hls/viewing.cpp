#include "client/gateway/hls/viewing.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/core/error.h"
#include "client/gateway/hls/cmaf.h"
#include "client/gateway/hls/manifest.h"

namespace kvod::gateway::hls {
namespace {

using namespace std::chrono_literals;
using Outcome = Answer::Outcome;
using Kind = Resource::Kind;

// An admitted player waits for as long as it likes: at an error it would skip the segment, or stop.
constexpr Duration kLongestOpening = 30s;
// A stock player never says that it has left. One that is paused keeps its connections open.
constexpr Duration kGoneAfter = 10s;
constexpr Duration kLongestPause = 10min;
constexpr Duration kLongestBetweenHeartbeats = 20s;
constexpr Duration kHeartbeatDue = 5s;
// Reports come every second, which is too often to ask a cluster that has just refused.
constexpr Duration kBetweenTakeUps = 5s;
// The next session must find in the store whether this one's close ended the viewing.
constexpr Duration kTimeToSave = 1s;

constexpr Duration kLongestTurn =
    4s;                            // of a variant that brings no film: twice what a start may take
constexpr Seconds kMostAhead = 6;  // of the box's clock
constexpr Seconds kCloseEnough = 2;  // the box need not jump for this

// From a box's live edge. The box has film for 2 s beyond it, and a player wants three segments
// before the playlist's end.
constexpr Seconds kListedBeyondEdge = 1.5;
constexpr Seconds kStartBehindEdge = 2;

Outcome outcome_of(const settop::Notice& refusal) {
  if (refusal.refusal == box::Refusal::kNoSuchTitle) return Outcome::kNotFound;
  if (refusal.refusal == box::Refusal::kDisplaced) return Outcome::kDisplaced;
  return refusal.may_pass() ? Outcome::kUnavailable : Outcome::kForbidden;
}

Outcome outcome_of(std::optional<box::CloseReason> reason) {
  using enum box::CloseReason;
  if (!reason) return Outcome::kUnavailable;
  if (reason == kTitleErased) return Outcome::kNotFound;
  return reason == kDisplaced ? Outcome::kDisplaced : Outcome::kForbidden;
}

// A playlist that names no key would pass encrypted film off as clear.
bool has_tags_for_hls(const Protection& protection) {
  const auto has_tag = [](const ContentKey& key) {
    return std::ranges::any_of(key.systems,
                               [](const DrmSystem& each) { return !each.hls_key.empty(); });
  };
  return protection.licensor == Protection::Licensor::kGatewayToo ||
         std::ranges::all_of(protection.keys, has_tag);
}

void reply_to(const Request& request, Answer answer) {
  if (const auto reply = request.reply.lock()) (*reply)(std::move(answer));
}

}  // namespace

Viewing::Viewing(double kbps, PlayerSession& session, Deck& deck, Cache& cache)
    : kbps_(kbps), session_(session), deck_(deck), cache_(cache) {}

void Viewing::ask(Time now, Request request) {
  busy_at_ = now;
  if (last_word_) return reply_to(request, *last_word_);
  parting_ = Parting::kNone;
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
  if (session_.stage() == PlayerSession::Stage::kShut) {
    if (now < next_take_up_ || title_.timeline.extent.empty()) return;
    open(now, {.start = reported_.value_or(0), .in_folder = true});
  }
  if (!unheeded_ || !unheeded_->leaves) unheeded_ = report;
}

void Viewing::heed(Time now, const PageReport& report) {
  tracker_->hear(now, report);
  if (!report.leaves) return;
  session_.quit();
  parting_ = Parting::kSaidGoodbye;
  refuse_all(
      last_word_.emplace(Answer{Outcome::kForbidden, "the viewer has left; load the film again"}));
}

bool Viewing::tick(Time now, bool is_connected) {
  advance(now);
  // A browser keeps the idle connections of a page that it has closed.
  const auto beats_within = [&](Duration time) {
    return now <= heartbeat_at_.value_or(now) + time;
  };
  if (is_admitted() && (is_connected || heartbeat_at_) && beats_within(kHeartbeatDue)) {
    tracker_->is_there(now);
  }
  const bool may_be_paused =
      (heartbeat_at_ && beats_within(kGoneAfter)) ||
      (is_connected && parting_ == Parting::kNone && beats_within(kLongestBetweenHeartbeats));
  return parting_ != Parting::kSaidGoodbye && now < makes_way_at_ &&
         now < busy_at_ + (may_be_paused ? kLongestPause : kGoneAfter);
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
  if (last_word_) return;
  if (notice.live) title_.timeline.extent = notice.live->extent;
  if (notice.kind == kAdmitted && title_.protection && title_.protection->keys.empty()) {
    session_.suspend();
    parting_ = Parting::kSaidGoodbye;  // so the next request begins a viewing that looks again
    refuse_all(last_word_.emplace(
        Answer{Outcome::kUnavailable, "the gateway has yet to read this film's keys"}));
  } else if (notice.kind == kAdmitted) {
    admit(now, notice.frame);
    if (const auto report = std::exchange(unheeded_, std::nullopt)) heed(now, *report);
  } else if (notice.kind == kRefused) {
    next_take_up_ = notice.may_pass() ? now + kBetweenTakeUps : kNever;
    unheeded_.reset();
    refuse_all({outcome_of(notice), notice.text});
  } else if (notice.kind == kClosed) {
    // What displaced this session may be the same viewing's, at another gateway.
    const bool may_go_on =
        !notice.close_reason ||
        (notice.close_reason == box::CloseReason::kDisplaced && !notice.is_replaced);
    if (may_go_on) makes_way_at_ = now + kTimeToSave;
    refuse_all(last_word_.emplace(Answer{.outcome = outcome_of(notice.close_reason),
                                         .text = notice.text,
                                         .next_session_decides = may_go_on}));
  } else if (notice.kind == kPlaying) {
    steering_->started_at(notice.frame);
  } else if (notice.kind == kGap) {
    steering_->passed_over(now, notice.frame, notice.count);
  } else if (notice.kind == kNoFilm) {
    steering_->failed_to_start(now, notice.frame);
  }
  advance(now);
}

void Viewing::presented(Time now, FrameIndex frame) {
  if (!is_admitted()) return;
  steering_->presented(frame);
  if (std::exchange(awaits_clock_, false)) advance(now);
}

void Viewing::arrived(Time now, TitleId title, BlockIndex block, Cache::Ref package) {
  if (session_.stage() == PlayerSession::Stage::kOpening) borrowed_[block] = package;
  if (!is_admitted() || !title_.shares_edition_with(title)) return;
  if (!package) {
    session_.quit();
    return refuse_all(
        last_word_.emplace(Answer{Outcome::kNotFound, "this title is not real video"}));
  }
  steering_->arrived(title, block, std::move(package));
  progress_at_ = now;
  advance(now);
}

// Only the first URL is the viewer's own choice. A player comes back to the others by itself.
void Viewing::open(Time now, const Request& request) {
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
  ensure(!tracker_, "an HLS viewing is admitted once");
  segments_.emplace(title_.timeline);
  steering_.emplace(title_, frame, deck_, cache_);
  tracker_.emplace(now, title_.timeline, frame, session_);
  for (const auto& [block, package] : std::exchange(borrowed_, {})) {
    if (package == cache_.find(title_.id, block)) {
      steering_->arrived(title_.id, block, package);
    }
  }
}

void Viewing::refuse_all(const Answer& answer) {
  steering_.reset();
  borrowed_.clear();
  waiting_.splice(waiting_.end(), parked_);
  for (const Waiting& waiting : std::exchange(waiting_, {})) reply_to(waiting.request, answer);
}

void Viewing::advance(Time now) {
  waiting_.splice(waiting_.end(), parked_);
  if (!waiting_.empty()) busy_at_ = now;
  if (is_admitted()) steering_->jump_no_further_than(session_.furthest_jump(now));
  const auto is_given_up = [](const Waiting& waiting) { return waiting.request.reply.expired(); };
  if (std::erase_if(waiting_, is_given_up) > 0 && waiting_.empty()) {
    parting_ = Parting::kGaveUpARequest;
  }
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    Waiting& waiting = *next;
    if (session_.stage() == PlayerSession::Stage::kShut) open(now, waiting.request);
    if (is_admitted() && awaits_the_end(now, waiting.request.resource)) {
      parked_.splice(parked_.end(), waiting_, next++);
      continue;
    }
    std::optional<Answer> answer = is_admitted() ? try_to_answer(now, waiting) : std::nullopt;
    if (!is_admitted() && now >= waiting.since + kLongestOpening) {
      answer = {Outcome::kUnavailable, "the cluster does not answer"};
    }
    if (answer) reply_to(waiting.request, *answer);
    next = answer ? waiting_.erase(next) : std::next(next);
  }
  if (is_admitted()) steer(now);
}

// A DASH player asks by the clock. A planned end may have been moved unknown to the box, so the
// segment that it falls in may be longer, and those that have been on the air since may exist.
bool Viewing::awaits_the_end(Time now, const Resource& resource) const {
  if (resource.kind != Kind::kSegment || !title_.timeline.extent.is_planned) return false;
  const Seconds due = (resource.segment - kMostInFlight) * segments_->usual_length();
  return resource.segment >= segments_->count() - 1 &&
         due <= session_.live_edge(now) + kListedBeyondEdge;
}

std::optional<Answer> Viewing::try_to_answer(Time now, Waiting& waiting) try {
  const Request& request = waiting.request;
  if (auto refusal = refusal_of(request.resource)) return refusal;
  // A player that has come from another gateway may have been told of a little more.
  if (!request.resource.exists_in(title_) ||
      request.resource.segment > recorded(now) + kMostInFlight) {
    return Answer{Outcome::kNotFound, "the film has no such track or segment"};
  }
  if (request.resource.kind == Kind::kSubtitles) return Answer{.subtitles_of = title_.edition_id()};
  if (request.resource.kind == Kind::kKey || request.resource.kind == Kind::kLicence) {
    tracker_->given_other_part();
    return licence();
  }
  if (request.resource.kind == Kind::kHeader) return header(now, waiting);
  if (request.resource.kind != Kind::kSegment) return playlist(now, request);
  if (!variants_.empty()) {
    waiting.request.capacity =
        request.capacity.at_rate(title_.variants[request.resource.variant].peak_kbps);
  }
  if (!request.head_only && !std::exchange(waiting.noted, true)) note(now, waiting);
  return segment(now, request);
} catch (const Error& error) {
  return Answer{Outcome::kUnavailable, fmt::format("the film is damaged: {}", error.what())};
}

std::optional<Answer> Viewing::refusal_of(const Resource& resource) const {
  if (resource.kind == Kind::kSubtitles) return std::nullopt;  // which are never encrypted
  if (title_.protection && !resource.form.is_mp4()) {
    return Answer{Outcome::kForbidden, Protection::kOnlyEncrypted};
  }
  if (title_.protection && resource.kind == Kind::kMaster &&
      !has_tags_for_hls(*title_.protection)) {
    return Answer{
        Outcome::kForbidden,
        "this film is protected, and its keys came with nothing for HLS; use manifest.mpd"};
  }
  if (!resource.form.is_mp4() || resource.begins_viewing() || resource.kind == Kind::kLicence ||
      resource.form == Form::mp4_of(title_)) {
    return std::nullopt;
  }
  return Answer{Outcome::kForbidden, "the film's protection has changed; load the film again"};
}

Answer Viewing::licence() const {
  if (!title_.protection || title_.protection->licensor != Protection::Licensor::kGatewayToo) {
    return {Outcome::kForbidden, "this film has no ClearKey licence"};
  }
  return {.licence = title_.protection};
}

// Any block has the picture's format. For a track that is silent here, the box looks in the middle
// of the film, and then at its start. The request names the segment that it waits for, which steers
// the box.
std::optional<Answer> Viewing::header(Time now, Waiting& waiting) {
  Resource& resource = waiting.request.resource;
  const Title& asset =
      source_of(resource, segments_->first_block(segments_->at(steering_->clock())));
  const Encoding known = cache_.encoding_of(asset);
  const Cache::Ref any = cache_.find(asset.id, cache_.next_held(asset.id, 0).value_or(0));
  if (!any) {
    resource.segment = segments_->at(steering_->clock());
    while (resource.segment + 1 < recorded(now) &&
           steering_->is_gap(now, blocks_of(resource).first)) {
      ++resource.segment;
    }
    return std::nullopt;
  }
  if (!cmaf::knows_format(known, resource.rendition) && !title_.timeline.extent.live_since) {
    const std::array<SegmentIndex, 2> places{segments_->count() / 2, 0};
    for (; waiting.places_searched < places.size(); ++waiting.places_searched) {
      resource.segment = places[waiting.places_searched];
      const std::optional<BlockIndex> missing = first_missing(resource);
      if (missing && !steering_->is_gap(now, *missing)) return std::nullopt;
    }
  }
  const auto made = std::make_shared<Package>();
  made->renditions.push_back(cmaf::header(asset, *any, known, resource.rendition));
  return Answer{.film = {made->renditions[0]}, .packages = {made}};
}

SegmentIndex Viewing::recorded(Time now) const {
  const Seconds listed = session_.live_edge(now) + kListedBeyondEdge;
  if (listed < title_.timeline.length()) return segments_->at(listed);
  // The last segment ends the playlist, and a player never asks for that again.
  return segments_->count() - (title_.timeline.extent.is_planned ? 1 : 0);
}

Answer Viewing::playlist(Time now, const Request& request) {
  const Timeline& timeline = title_.timeline;
  const Seconds last = std::clamp(session_.live_edge(now) - kStartBehindEdge, 0.0,
                                  timeline.time_of(timeline.extent.last()));
  Start start{std::min(request.start.value_or(tracker_->picture()), last), request.trim};
  if (timeline.extent.live_since) start.recorded = recorded(now);
  if (request.resource.kind == Kind::kSubtitlePlaylist) {
    return {.text = subtitle_playlist(title_, request.resource.rendition, start,
                                      request.resource.form)};
  }
  if (request.resource.kind == Kind::kPlaylist) {
    return {.text = media_playlist(title_, request.resource.rendition, start, request.resource.form,
                                   request.resource.variant)};
  }
  if (request.in_folder) return entrance(now, request, ".", start);
  tracker_->is_sent_to(start.position);
  std::string folder = folder_;
  if (!request.start || start.trim) folder += kFolderMark;
  if (!request.start) folder += std::to_string(timeline.frame_at(start.position));
  if (start.trim) {
    const Seconds cut = segments_->start_of(segments_->at(start.position));
    folder += fmt::format("{}{:.0f}", kFolderMark, 1000 * cut);
  }
  return entrance(now, request, folder, start);
}

Answer Viewing::entrance(Time now, const Request& request, const std::string& folder,
                         Start start) const {
  if (request.resource.kind == Kind::kMaster) {
    return {.text = master_playlist(title_, kbps_, folder, start, request.resource.form)};
  }
  ManifestTerms terms{
      .kbps = kbps_,
      .folder = folder,
      .licence_url = fmt::format("{}{}?pass={}", request.site, kLicencePath, folder_),
      .start = start.position};
  const Timeline& timeline = title_.timeline;
  if (const auto since = timeline.extent.live_since; since && recorded(now) < segments_->count()) {
    const auto after = [&](Seconds edge) {
      return *since + to_date(edge - timeline.live_edge(*since)).time_since_epoch();
    };
    terms.growth = {after(-kListedBeyondEdge), after(session_.live_edge(now))};
  }
  return {.text = dash_manifest(title_, terms)};
}

void Viewing::note(Time now, Waiting& waiting) {
  const Request& request = waiting.request;
  const Resource& resource = request.resource;
  if (resource.rendition == kKeyFrames) {
    scanned_from_ = std::max(scanned_from_.value_or(0), steering_->clock());
  }
  if (cursors_.note(now, resource, segments_->at(tracker_->picture())) == Cursors::Step::kSeeks) {
    waiting.is_seek = true;
    tracker_->jumped(now, request);
    gaps_.clear();
    if (delivered_ > 0) silenced_.clear();
    if (std::abs(segments_->start_of(resource.segment) - steering_->clock()) > kCloseEnough) {
      steering_->jump(segments_->first_block(resource.segment));
    }
  }
  if (resource.rendition == kMainRendition) {
    scanned_from_.reset();
    tracker_->asked(now, request, first_unanswered(resource.segment));
  }
  if (resource.is_of_pictures()) wanted_ = resource.variant;
}

// A player may ask for a segment of pictures while those just before it are still to come.
SegmentIndex Viewing::first_unanswered(SegmentIndex segment) const {
  const auto is_just_before = [&](const Waiting& waiting) {
    const Resource& resource = waiting.request.resource;
    return waiting.noted && resource.rendition == kMainRendition && resource.segment == segment - 1;
  };
  while (std::ranges::any_of(waiting_, is_just_before)) --segment;
  return segment;
}

// Only a slate tells every player's viewer of a gap. At an error or a mark in the playlist, some
// skip in silence and others stop.
std::optional<Answer> Viewing::segment(Time now, const Request& request) {
  const Resource& resource = request.resource;
  const Seconds from = segments_->start_of(resource.segment);
  const bool key_frame = resource.rendition == kKeyFrames;
  Answer answer;
  const Answer as_a_gap{Outcome::kGap, fmt::format("the film has a gap at {:.2f} s", from)};
  if (resource.rendition == kMainRendition && silenced_.contains(resource.segment)) {
    answer = as_a_gap;
  } else if (const auto missing = first_missing(resource)) {
    // The box can find a gap only in the asset that it brings.
    if (source_of(resource, *missing).id != steering_->asset()) return std::nullopt;
    if (steering_->is_gap(now, *missing)) gaps_.insert(resource.segment);
    if (!gaps_.contains(resource.segment)) return std::nullopt;
    answer = as_a_gap;
  } else if (!key_frame &&
             from > std::max(steering_->clock(), scanned_from_.value_or(0)) + kMostAhead) {
    awaits_clock_ = true;
    return std::nullopt;
  }

  const bool gap = answer.outcome == Outcome::kGap;
  if (resource.rendition > kMainRendition && gap) silenced_.insert(resource.segment);
  std::size_t bytes = 0;
  for (auto [block, end] = blocks_of(resource); block < end; ++block) {
    const Title& asset = source_of(resource, block);
    Cache::Ref& package =
        answer.packages.emplace_back(gap ? slate(asset, block) : steering_->find(asset.id, block));
    if (!package) return std::nullopt;  // the cache has dropped it this instant
    if (resource.rendition == kMainRendition) picture_counter_ = package->last_counter;
    bytes += answer.film.emplace_back(film_of(resource, asset, block, package)).size();
  }
  if (resource.rendition == kMainRendition && !request.head_only) {
    tracker_->given(now, request, bytes);
    const Seconds length = segments_->start_of(resource.segment + 1) - from;
    if (!gap) deck_.call(Deck::Delivered{delivered_ += title_.timeline.frame_at(length)});
  } else if (!request.head_only) {
    tracker_->given_other_part();
  }
  return answer;
}

// The package becomes the one that holds the result.
ByteView Viewing::film_of(const Resource& resource, const Title& asset, BlockIndex block,
                          Cache::Ref& package) {
  const bool key_frame = resource.rendition == kKeyFrames;
  if (resource.form.is_mp4()) {
    package = cache_.in_mp4(asset, block, package,
                            key_frame ? Cache::Part::kKeyFrame : Cache::Part::kWhole);
  }
  const ByteView stream = package->renditions[key_frame ? kMainRendition : resource.rendition];
  return key_frame && !resource.form.is_mp4() ? stream.first(package->key_frame_bytes) : stream;
}

const Title& Viewing::variant(VariantIndex index) const {
  return variants_.empty() ? title_ : variants_.at(index);
}

// Every variant has the same sound, so that comes from whichever is here.
const Title& Viewing::source_of(const Resource& resource, BlockIndex block) const {
  if (resource.is_of_pictures() || variants_.empty()) return variant(resource.variant);
  const auto is_here = [&](const Title& asset) {
    return steering_->find(asset.id, block) != nullptr;
  };
  if (is_here(variant(wanted_))) return variant(wanted_);
  const auto other = std::ranges::find_if(variants_, is_here);
  return other != variants_.end() ? *other : variant(wanted_);
}

Cache::Ref Viewing::slate(const Title& asset, BlockIndex block) const {
  const Cache::Ref next = steering_->find(asset.id, block + 1);
  return cache_.slate(asset, block,
                      {picture_counter_, next ? std::optional(next->first_counter) : std::nullopt});
}

std::pair<BlockIndex, BlockIndex> Viewing::blocks_of(const Resource& resource) const {
  const BlockIndex first = segments_->first_block(resource.segment);
  return {first, resource.rendition == kKeyFrames ? first + 1
                                                  : segments_->first_block(resource.segment + 1)};
}

std::optional<BlockIndex> Viewing::first_missing(const Resource& resource) const {
  for (auto [block, end] = blocks_of(resource); block < end; ++block) {
    if (!steering_->find(source_of(resource, block).id, block)) return block;
  }
  return std::nullopt;
}

// The box brings one variant at a time: that of the longest wait for pictures, or else the last
// that was asked for.
void Viewing::follow_variant(Time now) {
  // A variant whose servers are all down must not hold up the requests for another.
  const auto is_in_vain = [&](const Waiting& waiting) {
    const Resource& resource = waiting.request.resource;
    return resource.is_of_pictures() && variant(resource.variant).id == steering_->asset() &&
           now >= std::max(waiting.since, progress_at_) + kLongestTurn;
  };
  if (!variants_.empty()) {
    waiting_.sort([&](const Waiting& one, const Waiting& other) {
      return !is_in_vain(one) && is_in_vain(other);
    });
  }
  const auto waits = std::ranges::find_if(
      waiting_, [](const Waiting& waiting) { return waiting.request.resource.is_of_pictures(); });
  if (waits != waiting_.end()) wanted_ = waits->request.resource.variant;
  if (variant(wanted_).id == steering_->asset()) return;
  const SegmentIndex from = waiting_.empty() ? segments_->at(steering_->clock())
                                             : waiting_.front().request.resource.segment;
  steering_->switch_to(variant(wanted_).id, segments_->first_block(from));
  progress_at_ = now;
  gaps_.clear();
}

// The box serves the request that has waited longest.
void Viewing::steer(Time now) {
  follow_variant(now);
  const SegmentIndex shown = segments_->at(tracker_->picture());
  auto [earliest, furthest] = cursors_.span().value_or(std::pair(shown, shown));
  for (const Waiting& waiting : waiting_) {
    earliest = std::min(earliest, waiting.request.resource.segment);
    furthest = std::max(furthest, waiting.request.resource.segment);
  }
  steering_->release_before(segments_->first_block(earliest));

  // A player that reports a picture, and has asked this session for none, holds the film already.
  if (waiting_.empty() && reported_ && !cursors_.span()) return steering_->rest();
  if (waiting_.empty()) return steering_->idle(segments_->start_of(furthest));
  const Resource& resource = waiting_.front().request.resource;
  // A scan has many requests open, and cannot wait for the box to play from one to the next.
  const Seconds reach =
      scanned_from_ ? kCloseEnough : kMostAhead + (kMostInFlight + 2) * segments_->usual_length();
  const BlockIndex block = first_missing(resource).value_or(blocks_of(resource).first);
  // A player that chooses among variants takes any wait for a slow line, until its buffer is full.
  // And dash.js leaves its requests open when it seeks.
  const bool holds_up_a_seek =
      std::any_of(std::next(waiting_.begin()), waiting_.end(), std::mem_fn(&Waiting::is_seek));
  if ((!variants_.empty() || holds_up_a_seek) && resource.kind == Kind::kSegment) {
    steering_->hurry(block);
  }
  steering_->bring(block, reach);
}

}  // namespace kvod::gateway::hls
