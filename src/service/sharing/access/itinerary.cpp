#include "service/sharing/access/itinerary.h"

#include <ranges>

namespace kvod::sharing {
namespace {

constexpr std::size_t kMostRidesAhead = 6;
constexpr int kMostPieces = 8;
constexpr double kGainPerCut = 0.05;  // as a share of the box's room

}  // namespace

Itinerary::Itinerary(Passenger& passenger, Time now)
    : passenger_(passenger),
      film_(*passenger.viewer->film),
      now_(now),
      rest_(passenger.lacking),
      pieces_(std::distance(rest_.begin(), rest_.end())) {
  passenger_.route.clear();
}

void Itinerary::follow(const Slot& slot) {
  if (!rest_.intersects(slot.blocks.hull())) return;
  for (const BlockRange run : rest_& joinable(slot.phase)) {
    BlockSet shared = slot.blocks & run;
    // Other nodes count on a leader's stream, which would stop if its box had the film already.
    if (passenger_.viewer->leads == true && film_.reaches_end(run)) {
      shared = in_time(slot.phase, shared);
    }
    if (shared.empty()) continue;
    BlockSet blocks = in_time(slot.phase, BlockRange{shared.hull().from, run.until});
    blocks.insert(shared);
    const auto gain = [&](BlockRange piece) { return (shared & piece).size(); };
    const BlockRange best = std::ranges::max(blocks, {}, gain);
    take(slot.phase, best, gain(best));
  }
}

void Itinerary::lead(Phase phase, const BlockSet& blocks) {
  if (!rest_.intersects(blocks.hull())) return;
  const BlockSet pieces = in_time(phase, (rest_ & joinable(phase)) & blocks);
  for (const BlockRange piece : pieces | std::views::reverse) take(phase, piece, piece.size());
}

void Itinerary::prefetch(const Slot& slot) {
  constexpr BlockIndex kSpareBlocks = 2;
  const Timeline& timeline = film_.timeline;
  const BlockIndex boxful = timeline.block_from(passenger_.viewer->room() - kLead) - kSpareBlocks;
  const BlockRange coming = joinable(slot.phase);
  BlockIndex from = coming.from;
  if (const BlockSet has = BlockSet(film_.coming(passenger_.need, now_)) - rest_; !has.empty()) {
    const BlockRange last = *std::prev(has.end());
    const bool under_way = last.until + 1 >= coming.from;
    const BlockIndex distance = timeline.block_from(slot.phase - passenger_.need);
    from = under_way ? last.from : std::max(from, last.until - boxful + distance);
  }
  const BlockRange piece = BlockRange{from, from + boxful} & coming & *std::prev(slot.blocks.end());
  if (!piece.empty() && covers(rest_, piece)) board(slot.phase, piece);
}

void Itinerary::finish(const Timetable& timetable) {
  if (rest_.empty()) return;
  Phase most = passenger_.need + kLevel;
  for (const Draw& draw : passenger_.supply) {
    if (!(draw.blocks & rest_).empty()) most = std::min(most, draw.phase + kJitter);
  }
  const Phase least = std::min(passenger_.need - kLeadSlack, most);
  Phase phase = std::min(passenger_.need, most - kJitter);
  for (const Slot& slot : timetable.between(least, most)) phase = slot.phase;
  for (const Ride& old : passenger_.viewer->route) {
    if (old.phase >= least && old.phase <= most && !old.blocks.empty()) phase = old.phase;
  }
  board(phase, BlockSet(rest_));
}

const Ride* Itinerary::old_ride(Phase phase) const {
  const Route& route = passenger_.viewer->route;
  const auto* const old = std::ranges::find(route, phase, &Ride::phase);
  return old == route.end() ? nullptr : old;
}

BlockRange Itinerary::joinable(Phase phase) const {
  const bool at_once = old_ride(phase) != nullptr || phase <= passenger_.need + kLevel;
  return film_.coming(phase, at_once ? now_ : now_ + kJoinMargin);
}

BlockSet Itinerary::in_time(Phase phase, BlockSet blocks) const {
  for (const Draw& draw : passenger_.supply) {
    if (draw.phase + kJitter < phase) blocks.erase(draw.blocks);
  }
  return blocks;
}

void Itinerary::take(Phase phase, BlockRange piece, BlockIndex gain) {
  const int cuts = int{rest_.contains(piece.from - 1)} + int{rest_.contains(piece.until)};
  if (cuts > 0 && !film_.reaches_end(piece)) {
    const Ride* const old = old_ride(phase);
    const bool begun = old != nullptr && old->blocks.intersects(piece);
    const Seconds least = cuts * kGainPerCut * passenger_.viewer->room();
    if (pieces_ + cuts > kMostPieces || (!begun && gain * film_.timeline.block_length() < least)) {
      return;
    }
  }
  if (!fits(phase, piece)) return;
  pieces_ += cuts;
  board(phase, piece);
}

// One of the box's streams is kept for `finish`.
bool Itinerary::fits(Phase phase, BlockRange blocks) const {
  static_assert(kMostRides == 3);
  const int most_at_once = passenger_.viewer->most_rides() - 1;
  if (most_at_once == 0 || passenger_.route.size() >= kMostRidesAhead) return false;
  using Period = std::pair<Seconds, Seconds>;
  const auto period_of = [this](Phase at, BlockRange range) {
    return Period{film_.timeline.start_of(range.from) - at.offset(),
                  film_.timeline.start_of(range.until) - at.offset()};
  };
  const Period wanted = period_of(phase, blocks);
  absl::InlinedVector<Period, kMostRidesAhead> shared;
  for (const Ride& other : passenger_.route) {
    const Period period = period_of(other.phase, other.blocks.hull());
    const Period both{std::max(period.first, wanted.first), std::min(period.second, wanted.second)};
    if (other.phase == phase || both.first >= both.second) continue;
    if (most_at_once == 1) return false;
    for (const Period& third : shared) {
      if (std::max(both.first, third.first) < std::min(both.second, third.second)) return false;
    }
    shared.push_back(both);
  }
  return true;
}

void Itinerary::board(Phase phase, const BlockSet& blocks) {
  Route& route = passenger_.route;
  auto* const same = std::ranges::find(route, phase, &Ride::phase);
  if (same == route.end()) {
    route.push_back({phase, blocks});
  } else {
    same->blocks.insert(blocks);
  }
  rest_.erase(blocks);
}

}  // namespace kvod::sharing
