#include "service/sharing/access/routes.h"

#include <ranges>

#include "service/sharing/access/itinerary.h"

namespace kvod::sharing {
namespace {

// A box prefetches only if that spares at least this share of its own stream, and lasts long
// enough to be worth joining a group.
constexpr double kLeastPrefetchShare = 0.45;
constexpr Seconds kShortestPrefetch = 20;

ViewerId only_for(const Viewer& viewer) { return viewer.box.hears_groups ? ViewerId{} : viewer.id; }
std::pair<Phase, ViewerId> key_of(const Slot& slot) { return {slot.phase, slot.only}; }

// Moving a stream forward takes a second one for a while, so it must free this much.
Seconds least_gain(const Passenger& passenger) {
  constexpr double kPartsOfRoom = 40;
  return std::max(1.0, (passenger.room - passenger.need) / kPartsOfRoom);
}

// The phase for a stream that runs to the end of the film. It takes along all those behind whose
// boxes have room, and stays where it was if that will do.
Phase lasting_phase(std::span<const Passenger> passengers, bool sends_early) {
  const Passenger& leader = passengers.front();
  const Viewer& viewer = *leader.viewer;
  const Film& film = *viewer.film;
  const Phase least = leader.need - kLeadSlack;
  Phase most = leader.earliest();
  bool hindmost = true;
  for (const Passenger& other : passengers.subspan(1)) {
    const bool shares = viewer.box.hears_groups && other.viewer->box.hears_groups;
    const Phase reaches = other.viewer->leads == true ? other.earliest() : other.room;
    if (shares && reaches >= least) {
      most = std::min(most, reaches);
      continue;
    }
    hindmost = hindmost && other.lasting() != leader.lasting();
    if (other.need < least - (leader.room - leader.need)) break;
  }
  const bool early = sends_early && hindmost && !film.whole && !film.retained;
  const Phase wanted = early ? most : std::min(leader.need, most);
  const Phase latest = early ? std::max(least, most - least_gain(leader)) : least;

  std::optional<Phase> kept;
  int most_riders = 0;
  for (std::size_t at = film.stream_index(most + kJitter, viewer);
       at < film.streams.size() && film.streams[at].phase >= latest; ++at) {
    const VirtualStream& stream = film.streams[at];
    const bool lasts = film.reaches_end(stream.lease.blocks());
    if (lasts && stream.only == only_for(viewer) && stream.riders > most_riders) {
      kept = stream.phase;
      most_riders = stream.riders;
    }
  }
  return kept.value_or(wanted);
}

// A box that shares with nobody can spend its memory on a stream that is out of its room.
const Slot* stream_to_prefetch(std::span<const Passenger> passengers, const Timetable& timetable,
                               Thrift thrift) {
  const Passenger& passenger = passengers.front();
  const Viewer& viewer = *passenger.viewer;
  const Seconds room = viewer.room() - kLead;
  const bool alone = passengers.size() < 2 || passengers[1].room < passenger.need - kLeadSlack;
  if (!alone || !viewer.box.hears_groups || viewer.leads == true || room < kShortestPrefetch ||
      room > thrift.most_prefetched || !viewer.box.prefetches) {
    return nullptr;
  }
  const auto beyond = timetable.between(passenger.need + room + kLevel,
                                        passenger.need + room / kLeastPrefetchShare);
  for (const Slot& slot : beyond | std::views::reverse) {
    if (slot.only == ViewerId{} && viewer.film->reaches_end(slot.blocks)) return &slot;
  }
  return nullptr;
}

}  // namespace

Timetable::Timetable(const Viewer& viewer, Band band, Time now) {
  const Film& film = *viewer.film;
  const auto slot_of = [&](const VirtualStream& stream) {
    return Slot{stream.phase, stream.only, stream.lease.blocks() & film.coming(stream.phase, now),
                stream.riders};
  };
  for (auto stream =
           std::ranges::lower_bound(film.streams, band.most, std::greater{}, &VirtualStream::phase);
       stream != film.streams.end() && stream->phase >= band.least; ++stream) {
    slots_.push_back(slot_of(*stream));
  }
  for (const Ride& ride : viewer.route) {
    if (find(viewer, ride.phase) != nullptr) continue;
    slots_.insert(place_of(viewer, ride.phase),
                  slot_of(film.streams[film.stream_index(ride.phase, viewer)]));
  }
}

const Slot* Timetable::find(const Viewer& viewer, Phase phase) const {
  const std::pair key{phase, only_for(viewer)};
  const auto slot = std::ranges::lower_bound(slots_, key, std::greater{}, key_of);
  return slot != slots_.end() && key_of(*slot) == key ? &*slot : nullptr;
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

Band band_of(const Passenger& passenger) {
  return {passenger.need - kLeadSlack - 2 * kJitter,
          std::max(passenger.room, passenger.need + kLevel) + 2 * kJitter};
}

void choose_single_ride(Passenger& passenger, const Timetable& timetable, Time now) {
  Itinerary(passenger, now).finish(timetable);
}

void choose_route(std::span<Passenger> passengers, const Timetable& timetable, Thrift thrift,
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
        if (slot.only == ViewerId{} && film.reaches_end(slot.blocks) == lasting) {
          itinerary.follow(slot);
        }
      }
    }
  }
  if (itinerary.lacks_the_end()) {
    const Slot* const far =
        passenger.route.empty() ? stream_to_prefetch(passengers, timetable, thrift) : nullptr;
    if (far != nullptr) {
      itinerary.prefetch(*far);
      return itinerary.finish(timetable);
    }
    itinerary.lead(lasting_phase(passengers, thrift.sends_early), film.all());
  }

  for (const Draw& draw : passenger.supply) {
    Phase early = std::min(passenger.room, draw.phase);
    const bool gains = early - passenger.need >= 2 * least_gain(passenger);
    if (!thrift.sends_early || film.whole || !gains) continue;
    for (const Ride& old : viewer.route) {
      if (old.phase <= early + kJitter && early - old.phase < least_gain(passenger)) {
        early = old.phase;
      }
    }
    itinerary.lead(early, draw.blocks - film.kept);
  }
  for (const Ride& old : viewer.route) {
    if (old.phase >= passenger.need - kLeadSlack && old.phase <= passenger.room + kLevel) {
      itinerary.lead(old.phase, old.blocks);
    }
  }
  itinerary.finish(timetable);
}

}  // namespace kvod::sharing
