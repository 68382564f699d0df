#include "service/sharing/access/sources.h"

#include <numeric>
#include <ranges>

namespace kvod::sharing {
namespace {

// A subscription must reach the server before its stream passes the first block.
constexpr Duration kSubscribeMargin = std::chrono::milliseconds(150);
// Undoing a merge wastes what it has gathered, so it takes a clearly better bargain.
constexpr double kOverReach = 1.2;
// Each piece of a leader's stream becomes one of all its followers' feeds, so short ones multiply.
constexpr Seconds kShortestHole = 6;
constexpr double kHolesPerRoom = 14;  // a large box follows from further, and so meets more pieces
constexpr int kLinksPerHole = 3;

// Of work. A run of blocks is copied several times on its way, and a link is only compared.
constexpr std::size_t kPiecesPerRun = 4;
constexpr std::size_t kLinksPerPiece = 8;

Seconds over(Seconds reach) { return std::max(reach, kOverReach * reach); }

// From behind the reader's picture to beyond the furthest source that it would follow.
Band reach_of(const Reader& reader) {
  const Seconds reach = std::max({0.0, reader.reach, reader.lasting_reach, reader.held_reach});
  return {reader.need - 2 * kLead, reader.room + over(reach) + kLead};
}

}  // namespace

Sources::Sources(const Film& film, const Reader& reader, Time now)
    : Sources(film, reach_of(reader), now) {}

Sources::Sources(const Film& film, Band band, Time now)
    : film_(film),
      now_(now),
      held_(film.held(now, band)),
      kept_(film.kept & held_),
      work_(film.holds.size() + film.feeds.size()) {
  for (const Feed& feed : film.feeds) {
    if (!band.contains(feed.phase)) continue;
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
}

Sources::Sources(const Film& film, Seconds affordable, Time now) : Sources(film, Band::all(), now) {
  affordable_ = affordable;
  work_ += film.offers.size();
  sources_.reserve(sources_.size() + film.offers.size() + 1);
  const auto subscribed = static_cast<std::ptrdiff_t>(by_phase_.size());
  for (const Offer& offer : film.offers) {
    const int index = find(offer.server, offer.stream, offer.phase);
    Source& source = index >= 0
                         ? sources_[index]
                         : sources_.emplace_back(Source{offer.phase, offer.server, offer.stream});
    source.offered = offer.blocks & film.coming(source.phase, now + kSubscribeMargin);
    if (index >= 0) source.offered.insert(offer.blocks & source.subscribed);
  }
  // Offers come in order of phase.
  by_phase_.resize(sources_.size());
  std::iota(by_phase_.begin() + subscribed, by_phase_.end(), subscribed);
  std::ranges::inplace_merge(by_phase_, by_phase_.begin() + subscribed, {},
                             [this](int index) { return sources_[index].phase; });
  phases_.clear();
  for (const int index : by_phase_) phases_.push_back(sources_[index].phase);
}

int Sources::add(Phase phase, ServerId server, StreamId stream) {
  const auto index = static_cast<int>(sources_.size());
  sources_.push_back({phase, server, stream});
  const auto place = phases_.insert(std::ranges::upper_bound(phases_, phase), phase);
  by_phase_.insert(by_phase_.begin() + (place - phases_.begin()), index);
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
  const auto first = std::ranges::lower_bound(phases_, least);
  const auto last = std::upper_bound(first, phases_.end(), most);
  return std::span(by_phase_).subspan(first - phases_.begin(), last - first);
}

// A stream that is further on has passed them, with the backlog that it began with.
Phase Sources::last_to_bring(BlockRange blocks) const {
  return Phase::passing(film_.timeline.start_of(blocks.until) + 2 * kLead, now_);
}

void Sources::take(int source, const BlockSet& blocks, bool leads, BlockSet& rest,
                   Supply& supply) const {
  ++work_;
  if (blocks.empty()) return;
  BlockSet taken = rest & blocks;
  if (taken.empty()) return;
  work_ += kPiecesPerRun * (taken.end() - taken.begin());
  rest.erase(taken);
  const Phase phase = source == Draw::kHeld ? Phase::already() : sources_[source].phase;
  supply.push_back({source, phase, std::move(taken), leads});
}

Supply Sources::choose(const Reader& reader) const {
  Supply supply;
  BlockSet rest = reader.lacking;
  if (film_.is_resident(Track::kPlay)) take(Draw::kHeld, held_, false, rest, supply);
  // A title that is to be kept in full is at first held in many pieces, which would riddle its
  // streams.
  if (!(film_.retained || film_.whole) || covers(kept_, rest)) {
    take(Draw::kHeld, kept_, false, rest, supply);
  }
  // No stream will bring these in time.
  const BlockRange overdue{rest.hull().from, due_until(film_.timeline, reader.need + kLevel, now_)};
  if (!overdue.empty()) take(Draw::kHeld, held_ & overdue, false, rest, supply);
  if (reader.leads != true) follow_to_the_end(reader, rest, supply);
  if (rest.empty()) return supply;
  chain(links_of(reader, rest.hull()), reader, rest, supply);
  // A few blocks that have lost their leader are not worth a stream of their own.
  for (const BlockRange run : BlockSet(rest)) {
    if (run.size() >= shortest_hole(reader)) continue;
    const Phase most = std::min(reader.room + over(reader.reach), last_to_bring(run));
    for (const int index : between(reader.need + kLevel, most)) {
      take(index, sources_[index].granted & run, false, rest, supply);
    }
    take(Draw::kHeld, (held_ & run) - own_blocks(reader), false, rest, supply);
  }
  if (!rest.empty()) lead(reader, rest, supply);
  return supply;
}

bool Sources::is_in_reach(const Source& source, const Reader& reader, Phase room,
                          Seconds reach) const {
  const Seconds cost = source.phase - room;
  return source.subscribed.empty() ? reader.joins && cost <= std::min(reach, affordable_)
                                   : cost <= over(reach);
}

// The nearest lasting stream costs least memory.
void Sources::follow_to_the_end(const Reader& reader, BlockSet& rest, Supply& supply) const {
  if (reader.beside && sources_[*reader.beside].phase > reader.need + kLevel) {
    const BlockSet& blocks = sources_[*reader.beside].wanted;
    return take(*reader.beside, *std::prev(blocks.end()), false, rest, supply);
  }
  for (const int index : between(reader.need + kLevel, reader.room + over(reader.lasting_reach))) {
    const Source& source = sources_[index];
    ++work_;
    const BlockSet& blocks = reader.joins ? source.offered : source.subscribed;
    if (film_.reaches_end(blocks) &&
        is_in_reach(source, reader, reader.room, reader.lasting_reach)) {
      return take(index, *std::prev(blocks.end()), false, rest, supply);
    }
  }
}

Sources::Links Sources::links_of(const Reader& reader, BlockRange within) const {
  Links links;
  // A hole far ahead in a lasting stream would echo through all the groups behind it.
  const BlockIndex near = due_until(film_.timeline, reader.room + over(reader.reach), now_);
  BlockSet held =
      held_ & (within & BlockRange{0, due_until(film_.timeline,
                                                reader.patch_room() + reader.held_reach, now_)});
  // The ring between a follower and its source has been paid for by the lasting stream's reach.
  if (within.until < film_.timeline.blocks() && held_.contains(within.until - 1)) {
    held.insert(*std::prev((held_ & within).end()));
  }
  // Others count on a leader's stream, so it does not give that up for film that happens to be
  // here.
  if (reader.leads != false && reader.joins && !held.empty()) held.erase(own_blocks(reader));
  for (const BlockRange run : held) links.push_back({Draw::kHeld, run, run.from == within.from});
  work_ += kPiecesPerRun * links.size();

  if (covers(held, within)) return links;

  // Only a storm has more, and a viewer who looked at them all would cost its node too much time.
  constexpr int kMostSources = 100;
  const Phase most = std::min(reader.patch_room() + over(reader.reach), last_to_bring(within));
  for (const int index : between(reader.need + kLevel, most) | std::views::take(kMostSources)) {
    const Source& source = sources_[index];
    ++work_;
    if (!is_in_reach(source, reader, reader.patch_room(), reader.reach)) continue;
    for (const BlockRange offer : reader.joins ? source.offered : source.subscribed) {
      const BlockRange run = offer & within;
      if (run.empty() || run.from > near || run.until == film_.timeline.blocks()) continue;
      links.push_back({index, run, source.subscribed.intersects(run)});
    }
  }
  return links;
}

// Works back from the last block that the reader lacks. A new link must save enough to be worth its
// messages, and much more if it would cut the reader's own stream in two.
void Sources::chain(const Links& links, const Reader& reader, BlockSet& rest,
                    Supply& supply) const {
  const BlockIndex hole = shortest_hole(reader);
  for (BlockIndex until = rest.hull().until; !rest.empty();) {
    until = (rest & BlockRange{0, until}).hull().until;
    const auto gap_after = [until](const Link& link) {
      return std::max(0, until - link.blocks.until);
    };
    const auto rank = [&](const Link& link) {
      return std::tuple{gap_after(link), link.source != Draw::kHeld, !link.begun, link.blocks.from};
    };
    const Link* best = nullptr;
    work_ += links.size() / kLinksPerPiece;
    for (const Link& link : links) {
      const BlockIndex gain = (link.blocks & BlockRange{0, until}).size();
      const BlockIndex least = link.begun                   ? 1
                               : gap_after(link) > 0        ? hole
                               : link.source == Draw::kHeld ? 1
                                                            : hole / kLinksPerHole;
      if (gain >= least && (best == nullptr || rank(link) < rank(*best))) best = &link;
    }
    if (best == nullptr) return;
    // A short gap is closed by staying on the stream, which costs the same as a patch. That
    // is a new subscription, which only a reader who joins may count on.
    const bool bridges = reader.joins && best->source != Draw::kHeld && gap_after(*best) < hole;
    take(best->source,
         BlockRange{best->blocks.from, bridges ? until : std::min(until, best->blocks.until)},
         false, rest, supply);
    until = best->blocks.from;
  }
}

BlockIndex Sources::shortest_hole(const Reader& reader) const {
  return film_.timeline.block_from(
      std::max(kShortestHole, (reader.room - reader.need) / kHolesPerRoom));
}

BlockSet Sources::own_blocks(const Reader& reader) const {
  BlockSet blocks;
  for (const int level : between(reader.need - kLeadSlack, reader.need + kLevel)) {
    blocks.insert(sources_[level].granted);
  }
  return blocks;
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
    if (reader.joins) blocks.insert(source.offered);
    take(index, blocks, true, rest, supply);
  }
  if (rest.empty()) return;
  // A server may grant a phase that is a little later than was asked.
  const auto* const usable = std::ranges::find_if(level, [&](int index) {
    return sources_[index].phase >= reader.need - kLeadSlack + 1.5 * kJitter;
  });
  if (usable == level.end()) {
    return supply.push_back({Draw::kNew, reader.need, std::move(rest), true});
  }
  take(*usable, BlockSet(rest), true, rest, supply);
}

Supply Sources::make_do(const Reader& reader) const {
  Supply supply;
  BlockSet rest = reader.lacking;
  const std::span<const int> early = between(reader.need - kLeadSlack, Phase::already());
  const BlockIndex first = rest.hull().from;
  take(Draw::kHeld, BlockRange{first, held_.first_absent(first)}, false, rest, supply);
  for (const int index : early) {
    const Source& source = sources_[index];
    if (source.phase > last_to_bring(rest.hull())) break;
    ++work_;
    const BlockRange has = source.granted.hull();
    if (!rest.intersects(has)) continue;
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
  if (blocks.empty()) return supply;
  take(Draw::kHeld, held_, false, blocks, supply);
  const Phase most = Phase::passing(film_.timeline.start_of(blocks.hull().until), now_);
  for (const int index : between(need - kSoon, most) | std::views::reverse) {
    if (blocks.empty()) break;
    const Source& source = sources_[index];
    ++work_;
    if (!source.offered.intersects(blocks.hull())) continue;
    take(index, joins ? source.offered : source.offered & source.subscribed, false, blocks, supply);
  }
  return supply;
}

BlockSet Sources::sure(const Draw& draw) const {
  if (draw.source == Draw::kHeld) return draw.blocks;
  return draw.source >= 0 ? draw.blocks & sources_[draw.source].granted : BlockSet{};
}

bool Sources::is_granted(const Supply& supply) const {
  return std::ranges::all_of(supply, [this](const Draw& draw) {
    return draw.source == Draw::kHeld ||
           (draw.source >= 0 && covers(sources_[draw.source].granted, draw.blocks));
  });
}

bool Sources::opens_a_stream(const Supply& supply) const {
  return std::ranges::any_of(supply, [this](const Draw& draw) {
    return draw.leads &&
           (draw.source < 0 || !covers(sources_[draw.source].subscribed, draw.blocks)) &&
           (draw.source < 0 ||
            !(draw.blocks - sources_[draw.source].subscribed - sources_[draw.source].offered)
                 .empty());
  });
}

bool Sources::is_subscribed(const Supply& supply) const {
  return std::ranges::all_of(supply, [this](const Draw& draw) {
    return draw.source == Draw::kHeld ||
           (draw.source >= 0 && covers(sources_[draw.source].subscribed, draw.blocks));
  });
}

void Sources::adopt(Supply& supply, ViewerId reader, bool firm) {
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
    if (firm) source.offered.insert(draw.blocks);
  }
}

}  // namespace kvod::sharing
