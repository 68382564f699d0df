#include "service/sharing/access/plant.h"

#include <ranges>

namespace kvod::sharing {
namespace {

constexpr Seconds kRegroupEvery = 1.0;
// A long ring changes all the time, and each change concerns few of its cursors.
constexpr Seconds kLookEveryPerCursor = 0.02;

// The phases that all of a stream's riders could ride at.
struct Window {
  Seconds least;
  Seconds most;

  bool holds(Seconds phase) const { return phase >= least - kTiny && phase <= most + kTiny; }
};

Window window_of(const Cursor& cursor) {
  return {cursor.need_beyond(0) - kLeadSlack,
          cursor.hindmost_picture() + cursor.ring->film->box_room};
}

// Whether riders with this window can count on `stream` for good.
bool suits(const Cursor& stream, const Window& window) {
  return !stream.is_mark() && window.holds(stream.phase) && stream.reads_until() == kForever;
}

// A stream cannot pass its ring's head. Nor may it wait while the head moves on and its boxes have
// room, since film that is promised to a stream cannot be shed. Returns whether it was retimed.
bool keep_with_head(Cursor& stream, Seconds now) {
  const Ring& ring = *stream.ring;
  const bool overtakes =
      ring.feed && stream.phase > ring.feed->phase && stream.from >= ring.head - kTiny;
  if (overtakes) stream.phase = std::max(ring.feed->phase, window_of(stream).least);
  if (!ring.head_moving(now) || stream.moving(now)) return overtakes;
  const Seconds soonest = std::min(window_of(stream).most, stream.from - now);
  if (soonest <= stream.phase) return overtakes;
  stream.phase = soonest;
  return true;
}

}  // namespace

Plant::Plant(const AccessLimits& limits, Rings& rings, const BufferPrice& price, Streams& transport)
    : capacity_(limits.streams, limits.access_nodes),
      debt_(limits.streams, transport),
      rings_(rings),
      price_(price),
      transport_(transport) {}

void Plant::start(Cursor& mark, Seconds phase, Seconds now) {
  const Ride& ride = mark.rides.front();
  rings_.touch(*mark.ring, now);
  mark.interaction = ride.span.until < kForever;
  debt_.add(now, reserved(), now + phase - mark.from);
  set_going(mark, phase, now);
  transport_.show(rider_of(ride.viewer->id), ride.picture);
  transport_.ride(now, mark.stream, rider_of(ride.viewer->id), ride.span);
}

void Plant::drop(Viewer& viewer, Seconds now) {
  transport_.drop(now, rider_of(viewer.id));
  alight(viewer, viewer.patch, now);
  alight(viewer, viewer.main, now);
  rings_.unclaim_all(viewer, now);
}

void Plant::park(Viewer& viewer, Seconds now) {
  retime_claims(viewer, kParked, now);
  finish(viewer, viewer.patch, now);
  if (viewer.main == nullptr || viewer.main->is_mark()) return;
  Ring& ring = *viewer.main->ring;
  Rings::settle(ring, now);
  const Seconds from = std::max(viewer.main->from, viewer.main->ride_of(viewer).span.from);
  finish(viewer, viewer.main, now);
  viewer.main = &rings_.add_mark(ring, {&viewer, {from, kForever}}, now);
}

void Plant::retime(Viewer& viewer, Seconds now) {
  transport_.show(rider_of(viewer.id), viewer.picture);
  retime_claims(viewer, viewer.picture, now);
  for (Cursor** slot : {&viewer.patch, &viewer.main}) {
    Cursor* stream = *slot;
    if (stream == nullptr) continue;
    rings_.touch(*stream->ring, now);
    stream->ride_of(viewer).picture = viewer.picture;
    const Window window = window_of(*stream);
    // A hurried stream's burst would fill the other riders' lines, ahead of film they need sooner.
    const bool hurries_others = stream->rides.size() > 1 && window.least > stream->phase + kTiny;
    if (window.least <= window.most && !hurries_others) {
      stream->phase = std::clamp(stream->phase, window.least, window.most);
      pace(*stream, now);
      continue;
    }
    // No phase suits them all any more. Normal play goes on even if this overdraws the plant.
    Ride ride = stream->ride_of(viewer);
    ride.span.from = std::max(ride.span.from, stream->from);
    Cursor& own = rings_.add_mark(*stream->ring, ride, now);
    finish(viewer, *slot, now);
    *slot = &own;
    start(own, ride.need(), now);
  }
}

void Plant::retime_claims(const Viewer& viewer, Seconds picture, Seconds now) {
  for (Cursor* claim : viewer.claims) {
    rings_.touch(*claim->ring, now);
    claim->rides.front().picture = picture;
  }
}

void Plant::update(Ring& ring, Seconds now) {
  absl::InlinedVector<std::pair<Viewer*, Cursor*>, 4> over;
  for (const auto& cursor : ring.cursors) {
    if (cursor->is_mark()) continue;
    for (const Ride& ride : cursor->rides) {
      if (cursor->from >= std::min(ride.span.until, ring.film->length) - kTiny) {
        over.emplace_back(ride.viewer, cursor.get());
      }
    }
  }
  for (const auto& [viewer, cursor] : over) {
    if (viewer->patch == cursor) {
      // The viewer is free to move again.
      if (viewer->main != nullptr) rings_.touch(*viewer->main->ring, now);
      if (!viewer->claims.empty()) rings_.touch(*viewer->claims.front()->ring, now);
    }
    alight(*viewer, viewer->patch == cursor ? viewer->patch : viewer->main, now);
  }
  for (const auto& cursor : ring.cursors) {
    if (cursor->is_mark()) continue;
    const bool interaction = cursor->reads_until() < kForever;
    if (keep_with_head(*cursor, now) || interaction != cursor->interaction) {
      cursor->interaction = interaction;
      pace(*cursor, now);
    }
  }
}

bool Plant::regroup(Ring& ring, Seconds now, Seconds& next) {
  bool hindmost = true;
  for (const auto& cursor : ring.cursors) {
    if (cursor->is_mark()) {
      if (cursor->is_claim() && take_up_claim(*cursor, now, next)) return true;
    } else if (cursor->reads_until() == kForever) {
      if (move_riders(*cursor, hindmost, now)) return true;
      hindmost = false;
    }
  }
  return false;
}

// As soon as the box has room for the film that a merge is catching, it goes there.
bool Plant::take_up_claim(Cursor& claim, Seconds now, Seconds& next) {
  Viewer& viewer = *claim.rides.front().viewer;
  Ring& ring = *claim.ring;
  const Window window = window_of(claim);
  if (viewer.mode != Mode::kPlay || viewer.patch != nullptr || viewer.main == nullptr ||
      viewer.main->crowded() || &claim != viewer.claims.front() ||
      !ring.feed_serves(claim.need_beyond(0))) {
    return false;
  }
  const Seconds from = claim.from;
  const auto shared = std::ranges::find_if(ring.cursors, [&](const auto& stream) {
    return suits(*stream, window) && stream->from <= from + kTiny;
  });
  if (shared != ring.cursors.end()) {
    transfer(viewer, **shared, from, now);
  } else if (now + window.most < from - kTiny) {
    next = std::min(next, from - window.most);
    return false;
  } else if (has_room(now, 1, Priority::kRegroup)) {
    transfer(viewer, open(ring, from, std::max(from - now, window.least), now), from, now);
  } else {
    return false;
  }
  rings_.unclaim(claim, now);
  return true;
}

// Moves all riders to a stream that they can share, or else, if they hold back the ring's tail, to
// one as far ahead as their boxes allow.
bool Plant::move_riders(Cursor& stream, bool hindmost, Seconds now) {
  if (!hindmost && now < stream.content_until) return false;
  const bool free_to_move = std::ranges::all_of(stream.rides, [&](const Ride& ride) {
    const Viewer& viewer = *ride.viewer;
    return viewer.main == &stream && viewer.patch == nullptr && viewer.claims.empty() &&
           now >= viewer.regrouped_at + kRegroupEvery;
  });
  if (!free_to_move) return false;

  Ring& ring = *stream.ring;
  const Film& film = *ring.film;
  const Window window = window_of(stream);
  Cursor* target = nullptr;
  const auto consider = [&](const Ring& other) {
    // Cursors are in order of position, at least as of the ring's last look.
    auto first = other.cursors.begin();
    if (&other == &ring) {
      first = std::ranges::lower_bound(other.cursors, now + window.least - kTiny, {},
                                       [](const auto& cursor) { return cursor->from; });
    }
    for (const auto& candidate : std::ranges::subrange(first, other.cursors.end())) {
      if (&other == &ring && candidate->from > now + window.most + kTiny) break;
      if (candidate.get() != &stream && suits(*candidate, window) &&
          candidate->rides.size() >= stream.rides.size() &&
          (target == nullptr || candidate->phase > target->phase)) {
        target = candidate.get();
      }
    }
  };
  consider(ring);
  // A ring behind will do too, unless these riders would become the ones that it runs for.
  for (std::size_t index = film.index_of(ring); target == nullptr && index-- > 0;) {
    const Ring& behind = *film.rings[index];
    if (behind.head_at(now) < now + window.least) break;
    if (behind.feed_serves(window.least + 3 * kLeadSlack)) consider(behind);
  }
  if (target == nullptr) {
    stream.content_until = now + kLookEveryPerCursor * static_cast<double>(ring.cursors.size() - 1);
    const Seconds phase = std::min(window.most, ring.head - now);
    const Seconds gain = phase - std::max(stream.phase, stream.from - now);
    if (!hindmost || gain < price_.least_gain(film) || !has_room(now, 1, Priority::kRegroup)) {
      return false;
    }
    target = &open(ring, now + phase, phase, now);
  }
  rings_.touch(*target->ring, now);
  const Seconds from = std::max(target->from, stream.from);
  const auto rides = stream.rides;
  for (const Ride& ride : rides) transfer(*ride.viewer, *target, from, now);
  return true;
}

// The viewer rides `to` from `from` on. Until there, the old stream serves as the patch.
void Plant::transfer(Viewer& viewer, Cursor& to, Seconds from, Seconds now) {
  Cursor& old = *viewer.main;
  rings_.touch(*old.ring, now);
  Ride& ride = old.ride_of(viewer);
  from = std::max(from, ride.span.from);
  ride.span.until = from;
  transport_.ride(now, old.stream, rider_of(viewer.id), ride.span);
  board(to, {&viewer, {from, kForever}, viewer.picture}, now);
  viewer.patch = &old;
  viewer.main = &to;
  viewer.regrouped_at = now;
}

Cursor& Plant::open(Ring& ring, Seconds position, Seconds phase, Seconds now) {
  Cursor& stream = rings_.add_cursor(ring, position, now);
  set_going(stream, phase, now);
  return stream;
}

void Plant::set_going(Cursor& cursor, Seconds phase, Seconds now) {
  cursor.stream = last_id_ = StreamId{std::max(1U, raw(last_id_) + 1)};
  cursor.phase = phase;
  ++reserved_;
  pace(cursor, now);
}

void Plant::pace(Cursor& stream, Seconds now) {
  transport_.pace(now, stream.stream, stream.ring->film->id, stream.phase, stream.interaction);
}

void Plant::board(Cursor& stream, const Ride& ride, Seconds now) {
  rings_.touch(*stream.ring, now);
  stream.rides.push_back(ride);
  transport_.ride(now, stream.stream, rider_of(ride.viewer->id), ride.span);
}

void Plant::finish(Viewer& viewer, Cursor*& cursor, Seconds now) {
  if (cursor == nullptr) return;
  Rings::settle(*cursor->ring, now);
  const Span span = cursor->ride_of(viewer).span;
  transport_.ride(now, cursor->stream, rider_of(viewer.id),
                  {span.from, std::clamp(cursor->from, span.from, span.until)});
  alight(viewer, cursor, now);
}

void Plant::alight(Viewer& viewer, Cursor*& cursor, Seconds now) {
  if (cursor == nullptr) return;
  rings_.touch(*cursor->ring, now);
  cursor->rides.erase(&cursor->ride_of(viewer));
  if (cursor->rides.empty()) {
    if (!cursor->is_mark()) --reserved_;
    rings_.remove(cursor, now);
  }
  cursor = nullptr;
}

}  // namespace kvod::sharing
