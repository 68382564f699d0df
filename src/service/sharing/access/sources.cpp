#include "service/sharing/access/sources.h"

#include <ranges>

#include "service/sharing/tune.h"

namespace kvod::sharing {
namespace {

// A subscription must reach the server before its stream passes the first block.
constexpr Duration kJoinMargin = std::chrono::milliseconds(150);
// Undoing a merge wastes what it has gathered, so it takes a clearly better bargain.
const double kOverReach = tune("OVER", 1.3);
// Film that is here is safer than a stream that may yet lose its leader, so it is preferred if it
// costs no more than this.
const Seconds kBirdInHand = tune("BIRD", 20);

}  // namespace

Sources::Sources(const Film& film, Seconds affordable, Time now)
    : film_(film), affordable_(affordable), now_(now), held_(film.held(now)) {
  sources_.reserve(film.feeds.size() + film.offers.size() + 1);
  for (const Feed& feed : film.feeds) {
    if (!feed.carries_play() || (feed.use == Use::kFill && !feed.is_sure())) continue;
    int index = find(feed.server, feed.stream, feed.phase);
    if (index < 0) index = add(feed.phase, feed.server, feed.stream);
    Source& source = sources_[index];
    if (!feed.is_sure()) {
      source.subscribed.insert(feed.blocks);
      continue;
    }
    const BlockSet coming = feed.blocks & film.coming(feed.phase, now);
    source.subscribed.insert(coming);
    source.granted.insert(coming);
  }
  for (const Offer& offer : film.offers) {
    int index = find(offer.server, offer.stream, offer.phase);
    if (index < 0) index = add(offer.phase, offer.server, offer.stream);
    Source& source = sources_[index];
    source.offered = offer.blocks & film.coming(source.phase, now + kJoinMargin);
    source.offered.insert(offer.blocks & source.subscribed);
  }
}

int Sources::add(Phase phase, ServerId server, StreamId stream) {
  const auto index = static_cast<int>(sources_.size());
  sources_.push_back({phase, server, stream});
  const auto phase_of = [this](int source) { return sources_[source].phase; };
  by_phase_.insert(std::ranges::upper_bound(by_phase_, phase, {}, phase_of), index);
  return index;
}

// A stream that has no name yet is known by its phase.
int Sources::find(ServerId server, StreamId stream, Phase phase) const {
  for (const int index : between(phase - kJitter, phase + kJitter)) {
    const Source& source = sources_[index];
    if (source.stream != stream) continue;
    if (stream == StreamId{} ? source.phase == phase : source.server == server) return index;
  }
  return -1;
}

const Source* Sources::of(const Feed& feed) const {
  const int index = feed.carries_play() ? find(feed.server, feed.stream, feed.phase) : -1;
  return index < 0 ? nullptr : &sources_[index];
}

std::span<const int> Sources::between(Phase least, Phase most) const {
  const auto phase_of = [this](int source) { return sources_[source].phase; };
  const auto* first = std::ranges::lower_bound(by_phase_, least, {}, phase_of);
  return {first, std::ranges::upper_bound(first, by_phase_.end(), most, {}, phase_of)};
}

void Sources::take(int source, const BlockSet& blocks, bool leads, BlockSet& rest,
                   Supply& supply) const {
  BlockSet taken = rest & blocks;
  if (taken.empty()) return;
  rest.erase(taken);
  const Phase phase = source == Draw::kHeld ? Phase::already() : sources_[source].phase;
  supply.push_back({source, phase, std::move(taken), leads});
}

Supply Sources::choose(const Reader& reader) const {
  Supply supply;
  BlockSet rest = reader.lacking;
  BlockSet certain = held_for(reader, std::min(kBirdInHand, reader.reach));
  if (film_.is_resident(Track::kPlay)) certain = held_;
  if (!film_.kept.empty()) certain.insert(film_.kept & held_);
  take(Draw::kHeld, certain, false, rest, supply);
  follow(reader, rest, supply);
  if (rest.empty()) return supply;
  const Seconds reach = std::max(reader.reach, reader.lasting_reach);
  take(Draw::kHeld, held_for(reader, reach < 0 ? reach : kOverReach * reach), false, rest, supply);
  lead(reader, rest, supply);
  return supply;
}

// Others count on a leader's stream, so it does not give that up for film that happens to be here.
BlockSet Sources::held_for(const Reader& reader, Seconds reach) const {
  const BlockIndex until = due_until(film_.timeline, reader.room + reach, now_);
  BlockSet blocks = held_ & BlockRange{reader.lacking.hull().from, until};
  if (reader.leads == true && !blocks.empty()) {
    for (const int level : between(reader.need - kLeadSlack, reader.need + kLevel)) {
      blocks.erase(sources_[level].granted);
    }
  }
  return blocks;
}

void Sources::follow(const Reader& reader, BlockSet& rest, Supply& supply) const {
  const Phase nearest = reader.leads == false ? reader.need - kLeadSlack : reader.need + kLevel;
  const Seconds furthest = kOverReach * std::max({reader.reach, reader.lasting_reach, 0.0});
  for (const int index : between(nearest, reader.room + furthest)) {
    if (rest.empty()) return;
    const Source& source = sources_[index];
    const BlockSet& blocks = reader.joins ? source.offered : source.subscribed;
    const bool lasts = blocks.hull().until == film_.timeline.blocks();
    if (lasts && reader.leads == true) continue;
    const Seconds reach = lasts ? reader.lasting_reach : reader.reach;
    const Seconds cost = source.phase - reader.room;
    if (cost <= std::min(reach, affordable_)) {
      take(index, blocks, false, rest, supply);
    } else if (cost <= std::max(reach, kOverReach * reach) && reader.joins) {
      take(index, blocks & source.subscribed, false, rest, supply);
    }
  }
}

// Every node puts level streams in the same order, so a crowd ends up on one.
void Sources::lead(const Reader& reader, BlockSet& rest, Supply& supply) const {
  const std::span<const int> near = between(reader.need - kLeadSlack, reader.need + kLevel);
  absl::InlinedVector<int, 4> level(near.begin(), near.end());
  std::ranges::sort(level, {}, [this](int index) {
    const Source& source = sources_[index];
    return std::tuple{source.stream == StreamId{}, source.server, source.stream, index};
  });
  for (const int index : level) {
    const Source& source = sources_[index];
    BlockSet blocks = source.subscribed;
    if (reader.joins || source.granted.empty()) blocks.insert(source.offered);
    take(index, blocks, true, rest, supply);
  }
  if (rest.empty()) return;
  const Phase phase = level.empty() ? reader.need : sources_[level.front()].phase;
  supply.push_back({Draw::kNew, phase, std::move(rest), true});
}

Supply Sources::make_do(const Reader& reader) const {
  Supply supply;
  BlockSet rest = reader.lacking;
  const std::span<const int> early = between(reader.need - kLeadSlack, Phase::already());
  take(Draw::kHeld, held_for(reader, kBirdInHand), false, rest, supply);
  for (const int index : early) {
    const Source& source = sources_[index];
    take(index, source.granted & source.offered, false, rest, supply);
    take(index, source.granted, true, rest, supply);
    if (rest.empty()) return supply;
  }
  take(Draw::kHeld, held_, false, rest, supply);
  if (!rest.empty()) supply.push_back({Draw::kNew, reader.need, std::move(rest), true});
  return supply;
}

Supply Sources::glean(BlockSet blocks, Phase need, bool joins) const {
  constexpr Seconds kSoon = 60;
  Supply supply;
  take(Draw::kHeld, held_, false, blocks, supply);
  const Phase most = Phase::passing(film_.timeline.start_of(blocks.hull().until), now_);
  for (const int index : between(need - kSoon, most) | std::views::reverse) {
    if (blocks.empty()) break;
    const Source& source = sources_[index];
    take(index, joins ? source.offered : source.offered & source.subscribed, false, blocks, supply);
  }
  return supply;
}

bool Sources::is_granted(const Supply& supply) const {
  return std::ranges::all_of(supply, [this](const Draw& draw) {
    return draw.source == Draw::kHeld ||
           (draw.source >= 0 && (draw.blocks - sources_[draw.source].granted).empty());
  });
}

bool Sources::is_subscribed(const Supply& supply) const {
  return std::ranges::all_of(supply, [this](const Draw& draw) {
    return draw.source == Draw::kHeld ||
           (draw.source >= 0 && (draw.blocks - sources_[draw.source].subscribed).empty());
  });
}

void Sources::adopt(Supply& supply, ViewerId reader) {
  for (Draw& draw : supply) {
    if (draw.source == Draw::kHeld) continue;
    if (draw.source == Draw::kNew) {
      draw.source = find({}, {}, draw.phase);
      if (draw.source < 0) draw.source = add(draw.phase, {}, {});
    }
    Source& source = sources_[draw.source];
    source.sole_reader =
        source.wanted.empty() || source.sole_reader == reader ? reader : ViewerId{};
    source.wanted.insert(draw.blocks);
    if (!draw.leads) continue;
    source.leading.insert(draw.blocks);
    source.offered.insert(draw.blocks);
  }
}

}  // namespace kvod::sharing
