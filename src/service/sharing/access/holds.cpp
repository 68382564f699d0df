#include "service/sharing/access/holds.h"

namespace kvod::sharing {
namespace {

Phase phase_of(const Sources& sources, int source) {
  return source == Draw::kHeld ? Phase::already() : sources.all()[source].phase;
}

// Pins what each ride has yet to read, and the film behind each crowd.
void pin_for_passengers(Pass& pass, const Keeper& keeper) {
  Film& film = pass.film;
  std::int64_t last_second = 0;
  for (const Passenger& passenger : pass.passengers) {
    pass.prefetch_beyond(passenger);
    const Phase picture = passenger.viewer->picture;
    const auto second = static_cast<std::int64_t>(std::floor(picture.offset()));
    const bool first =
        std::exchange(last_second, second) != second || &passenger == &pass.passengers[0];
    const Seconds history =
        first && pass.now >= film.shed_until ? keeper.history(film, film.clusters.at(second)) : 0;
    for (const Draw& draw : passenger.supply) {
      for (const Ride& ride : passenger.route) {
        // A ride that is ahead of this source is fed by that of a viewer further on.
        if (!passenger.companion && draw.phase + kJitter >= ride.phase &&
            ride.blocks.intersects(draw.blocks.hull())) {
          pass.pin(draw, ride.phase, draw.blocks & ride.blocks);
        }
      }
      const Phase last = Phase::passing(film.timeline.start_of(draw.blocks.hull().until), pass.now);
      const Seconds hold = std::min(draw.phase, last) - passenger.need;
      if (hold > film.longest_hold && !covers(film.kept, draw.blocks)) film.longest_hold = hold;
      if (history > 0 && draw.phase <= passenger.room) {
        pass.pin(draw, picture - history, draw.blocks);
      }
    }
    if (history > 0) {
      const BlockRange behind{due_until(film.timeline, picture - history, pass.now),
                              passenger.lacking.hull().from};
      pass.pin({}, picture - history, pass.sources.held() & behind);
    }
  }
}

// What is kept comes from the first source that brings it. Returns the part that has a source.
BlockSet hold_kept(const Pass& pass) {
  Film& film = pass.film;
  if (film.kept.empty()) return {};
  BlockSet unkept = film.kept;
  for (const BlockRange run : unkept& pass.sources.held()) film.holds.push_back({run});
  unkept.erase(pass.sources.held());
  std::vector<const Source*> foremost;
  for (const Source& source : pass.sources.all()) {
    if (source.granted.intersects(unkept.hull())) foremost.push_back(&source);
  }
  std::ranges::stable_sort(foremost, std::greater{}, &Source::phase);
  std::vector<const Source*> fills;
  for (const Feed& feed : film.feeds) {
    if (feed.use == Use::kFill) fills.push_back(pass.sources.of(feed));
  }
  for (const Source* source : foremost) {
    const bool fill = std::ranges::count(fills, source) > 0;
    const BlockSet coming = fill ? source->granted : source->granted & source->wanted;
    for (const BlockRange run : unkept& coming) film.holds.push_back({run, source->phase});
    unkept.erase(coming);
  }
  return film.kept - unkept;
}

// Of the pins on one block of one source, the one that lasts longest holds it.
void hold_pinned(Pass& pass, const BlockSet& kept) {
  Film& film = pass.film;
  std::ranges::sort(pass.pins, {}, [](const Pin& pin) {
    return std::tuple{pin.source, pin.leaves, pin.blocks.from, pin.blocks.until};
  });
  BlockSet covered;
  for (std::size_t at = 0; at < pass.pins.size(); ++at) {
    const Pin& pin = pass.pins[at];
    if (at == 0 || pin.source != pass.pins[at - 1].source) covered = kept;
    for (const BlockRange run : BlockSet(pin.blocks) - covered) {
      film.holds.push_back({run, phase_of(pass.sources, pin.source), pin.leaves});
    }
    covered.insert(pin.blocks);
  }
}

}  // namespace

void choose_holds(Pass& pass, const Keeper& keeper) {
  Film& film = pass.film;
  film.holds.clear();
  film.longest_hold = 0;
  pin_for_passengers(pass, keeper);
  hold_pinned(pass, hold_kept(pass));
  // The title is read from the drive, so undoing its merges would free nothing.
  if (film.is_resident(Track::kPlay)) {
    film.holds.clear();
    film.longest_hold = 0;
  }
}

}  // namespace kvod::sharing
