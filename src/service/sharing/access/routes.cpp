#include "service/sharing/access/routes.h"

#include <ranges>

namespace kvod::sharing {
namespace {

// A box must have joined a group before the first block that it is to have from it.
constexpr Duration kJoinMargin = std::chrono::milliseconds(300);
constexpr std::size_t kMostRidesAhead = 6;

ViewerId only_for(const Viewer& viewer) { return viewer.box.hears_groups ? ViewerId{} : viewer.id; }
std::pair<Phase, ViewerId> key_of(const Slot& slot) { return {slot.phase, slot.only}; }

// Moving a stream forward takes a second one for a while, so it must free this much.
Seconds least_gain(const Passenger& passenger) {
  constexpr double kPartsOfRoom = 40;
  return std::max(1.0, (passenger.room - passenger.need) / kPartsOfRoom);
}

// Builds one viewer's route, ride by ride.
class Itinerary {
 public:
  Itinerary(Passenger& passenger, Time now)
      : passenger_(passenger), film_(*passenger.viewer->film), now_(now), rest_(passenger.lacking) {
    passenger_.route.clear();
  }

  const BlockSet& rest() const { return rest_; }
  bool lacks_the_end() const { return rest_.hull().until == film_.timeline.blocks(); }
  bool is_level(Phase phase) const { return phase <= passenger_.need + kLevel; }
  bool suits(Phase phase) const {
    return phase >= passenger_.need - kLeadSlack && phase <= passenger_.room + kLevel;
  }

  // Takes what it can of `blocks` at this phase, unless the box would be on too many streams.
  void ride(Phase phase, const BlockSet& blocks) {
    BlockSet taken = rest_ & blocks;
    if (taken.empty()) return;
    const bool aboard = std::ranges::count(passenger_.viewer->route, phase, &Ride::phase) > 0;
    taken = taken & film_.coming(phase, aboard || is_level(phase) ? now_ : now_ + kJoinMargin);
    for (const Draw& draw : passenger_.supply) {
      if (draw.phase + kJitter < phase) taken.erase(draw.blocks);
    }
    if (!taken.empty() && fits(phase, taken.hull())) board(phase, taken);
  }

  // The rest comes just in time, which is always possible.
  void finish(const Timetable& timetable) {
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

 private:
  // One of the box's streams is kept for `finish`.
  bool fits(Phase phase, BlockRange blocks) const {
    static_assert(kMostRides == 3);
    if (passenger_.route.size() >= kMostRidesAhead) return false;
    using Period = std::pair<Seconds, Seconds>;
    const auto period_of = [this](Phase at, BlockRange range) {
      return Period{film_.timeline.start_of(range.from) - at.offset(),
                    film_.timeline.start_of(range.until) - at.offset()};
    };
    const Period wanted = period_of(phase, blocks);
    absl::InlinedVector<Period, kMostRidesAhead> shared;
    for (const Ride& other : passenger_.route) {
      const Period period = period_of(other.phase, other.blocks.hull());
      const Period both{std::max(period.first, wanted.first),
                        std::min(period.second, wanted.second)};
      if (other.phase == phase || both.first >= both.second) continue;
      for (const Period& third : shared) {
        if (std::max(both.first, third.first) < std::min(both.second, third.second)) return false;
      }
      shared.push_back(both);
    }
    return true;
  }

  void board(Phase phase, const BlockSet& blocks) {
    Route& route = passenger_.route;
    auto* const same = std::ranges::find(route, phase, &Ride::phase);
    if (same == route.end()) {
      route.push_back({phase, blocks});
    } else {
      same->blocks.insert(blocks);
    }
    rest_.erase(blocks);
  }

  Passenger& passenger_;
  const Film& film_;
  Time now_;
  BlockSet rest_;
};

// The phase for a stream that runs to the end of the film. It takes along all those behind whose
// boxes have room, and stays where it was if that will do.
Phase lasting_phase(std::span<const Passenger> passengers, bool hurry) {
  const Passenger& leader = passengers.front();
  const Viewer& viewer = *leader.viewer;
  const Film& film = *viewer.film;
  const Phase least = leader.need - kLeadSlack;
  Phase most = leader.earliest();
  bool hindmost = true;
  for (const Passenger& other : passengers.subspan(1)) {
    const bool shares = viewer.box.hears_groups && other.viewer->box.hears_groups;
    if (shares && other.earliest() >= least) {
      most = std::min(most, other.earliest());
      continue;
    }
    hindmost = hindmost && other.lasting() != leader.lasting();
    if (other.need < least - (leader.room - leader.need)) break;
  }
  const bool early = hurry && hindmost && !film.whole;
  const Phase wanted = early ? most : std::min(leader.need, most);
  const Phase latest = early ? std::max(least, most - least_gain(leader)) : least;

  std::optional<Phase> kept;
  int most_riders = 0;
  for (std::size_t at = film.stream_index(most + kJitter, viewer);
       at < film.streams.size() && film.streams[at].phase >= latest; ++at) {
    const VirtualStream& stream = film.streams[at];
    const bool lasts = stream.lease.blocks().hull().until == film.timeline.blocks();
    if (lasts && stream.only == only_for(viewer) && stream.riders > most_riders) {
      kept = stream.phase;
      most_riders = stream.riders;
    }
  }
  return kept.value_or(wanted);
}

}  // namespace

Timetable::Timetable(const Film& film, Time now) {
  slots_.reserve(film.streams.size() + 2);
  for (const VirtualStream& stream : film.streams) {
    slots_.push_back({stream.phase, stream.only,
                      stream.lease.blocks() & film.coming(stream.phase, now), stream.riders});
  }
}

std::vector<Slot>::iterator Timetable::place_of(const Viewer& viewer, Phase phase) {
  return std::ranges::lower_bound(slots_, std::pair{phase, only_for(viewer)}, std::greater{},
                                  key_of);
}

void Timetable::add(const Viewer& viewer, const Route& route) {
  for (const Ride& ride : route) {
    auto slot = place_of(viewer, ride.phase);
    if (slot == slots_.end() || key_of(*slot) != std::pair{ride.phase, only_for(viewer)}) {
      slot = slots_.insert(slot, {ride.phase, only_for(viewer)});
    }
    slot->blocks.insert(ride.blocks);
    ++slot->riders;
  }
}

void Timetable::remove(const Viewer& viewer, const Route& route) {
  for (const Ride& ride : route) {
    const auto slot = place_of(viewer, ride.phase);
    if (--slot->riders == 0) slots_.erase(slot);
  }
}

std::span<const Slot> Timetable::between(Phase least, Phase most) const {
  const auto first = std::ranges::lower_bound(slots_, most, std::greater{}, &Slot::phase);
  return {first,
          std::ranges::upper_bound(first, slots_.end(), least, std::greater{}, &Slot::phase)};
}

Phase Passenger::lasting() const {
  const BlockIndex last = lacking.hull().until - 1;
  for (const Draw& draw : supply) {
    if (draw.blocks.contains(last)) return draw.phase;
  }
  return Phase::already();
}

void choose_route(std::span<Passenger> passengers, const Timetable& timetable, bool hurry,
                  Time now) {
  Passenger& passenger = passengers.front();
  const Viewer& viewer = *passenger.viewer;
  const Film& film = *viewer.film;
  Itinerary itinerary(passenger, now);

  if (viewer.box.hears_groups) {
    // The nearest come first, as the box then keeps most of what it has shown, for a rewind.
    const auto near = timetable.between(passenger.need - kLeadSlack, passenger.room + kJitter);
    for (const bool lasting : {true, false}) {
      for (const Slot& slot : near | std::views::reverse) {
        const bool lasts = slot.blocks.hull().until == film.timeline.blocks();
        if (slot.only == ViewerId{} && lasts == lasting) itinerary.ride(slot.phase, slot.blocks);
      }
    }
  }
  if (itinerary.lacks_the_end()) itinerary.ride(lasting_phase(passengers, hurry), film.all());

  for (const Draw& draw : passenger.supply) {
    Phase early = std::min(passenger.room, draw.phase);
    if (!hurry || film.whole || early - passenger.need < 2 * least_gain(passenger)) continue;
    for (const Ride& old : viewer.route) {
      if (old.phase <= early + kJitter && early - old.phase < least_gain(passenger)) {
        early = old.phase;
      }
    }
    itinerary.ride(early, draw.blocks - film.kept);
  }
  for (const Ride& old : viewer.route) {
    if (itinerary.suits(old.phase)) itinerary.ride(old.phase, old.blocks);
  }
  itinerary.finish(timetable);
}

}  // namespace kvod::sharing
