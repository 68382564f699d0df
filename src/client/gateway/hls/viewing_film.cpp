// The part of a Viewing that answers with film, and has the box bring what is missing.
#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "client/gateway/hls/cmaf.h"
#include "client/gateway/hls/viewing.h"

namespace kvod::gateway::hls {
namespace {

using Outcome = Answer::Outcome;
using Kind = Resource::Kind;

// Of a variant that brings no film: twice what a start may take.
constexpr Duration kLongestTurn = std::chrono::seconds(4);
constexpr Seconds kMostAhead = 6;    // of the box's clock
constexpr Seconds kCloseEnough = 2;  // the box need not jump for this

}  // namespace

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
    while (resource.segment + 1 < listing_->recorded(now) &&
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
    if (delivered_.contains(kMainRendition)) silenced_.clear();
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
  if (request.head_only) return answer;
  if (resource.rendition == kMainRendition) {
    tracker_->given(now, request, bytes);
  } else {
    tracker_->given_other_part();
  }
  if (!gap && !key_frame) count_delivery(resource);
  return answer;
}

// The bill has the track of which the player has taken most, since it may take only sound.
void Viewing::count_delivery(const Resource& resource) {
  const auto [first, end] = blocks_of(resource);
  const Timeline& timeline = title_.timeline;
  delivered_[resource.rendition] +=
      std::min(timeline.first_frame(end), timeline.extent.end) - timeline.first_frame(first);
  deck_.call(Deck::Delivered{std::ranges::max(delivered_ | std::views::values)});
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
