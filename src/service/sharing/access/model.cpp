#include "service/sharing/access/model.h"

#include <utility>

#include "base/core/error.h"

namespace kvod::sharing {

bool Cursor::is_claim() const {
  return is_mark() && std::ranges::count(rides.front().viewer->claims, this) > 0;
}

Seconds Cursor::need_beyond(Seconds position) const {
  Seconds need = kParked;
  for (const Ride& ride : rides) {
    if (ride.span.until > position + kTiny) need = std::max(need, ride.need());
  }
  return need;
}

Seconds Cursor::hindmost_picture() const {
  return std::ranges::min(rides, {}, &Ride::picture).picture;
}

Seconds Cursor::reads_until() const {
  Seconds until = 0;
  for (const Ride& ride : rides) until = std::max(until, ride.span.until);
  return until;
}

Seconds Cursor::leaves_at(const Ride& ride) const {
  const Cursor* claim = ride.viewer->after(*this);
  return claim != nullptr ? claim->from : ride.span.until;
}

Ride& Cursor::ride_of(const Viewer& viewer) {
  auto* const found = std::ranges::find(rides, &viewer, &Ride::viewer);
  ensure(found != rides.end(), "a viewer rides its cursors");
  return *found;
}

Seconds Ring::head_at(Seconds now) const {
  return feed ? std::min(film->length, std::max(head, now + feed->phase)) : head;
}

Seconds Ring::tail_at(Seconds now) const {
  return std::min(std::max(tail, std::min(now + tail_phase, tail_stop)), head_at(now));
}

bool Ring::head_moving(Seconds now) const {
  return feed && now + feed->phase >= head - kTiny && now + feed->phase < film->length - kTiny;
}

Seconds Ring::need(Seconds cut) const {
  const Seconds from = std::min(cut, head);
  Seconds need = kParked;
  if (from >= film->length - kTiny) return need;
  for (const auto& cursor : cursors) {
    if (cursor->from < cut - kTiny) need = std::max(need, cursor->need_beyond(from));
  }
  return need;
}

std::size_t Film::rings_up_to(Seconds position, Seconds now) const {
  const auto beyond = std::ranges::partition_point(
      rings, [&](const auto& ring) { return ring->tail_at(now) <= position; });
  return static_cast<std::size_t>(beyond - rings.begin());
}

std::size_t Film::index_of(const Ring& ring) const {
  const auto found = std::ranges::find(rings, &ring, &std::unique_ptr<Ring>::get);
  return static_cast<std::size_t>(found - rings.begin());
}

const KnownStream* Film::stream_of(const Feed& feed) const {
  const auto found = std::ranges::find_if(streams, [&](const KnownStream& known) {
    return known.stream == feed.stream && known.server == feed.server;
  });
  return found == streams.end() ? nullptr : &*found;
}

Cursor* Viewer::before(const Cursor& claim) const {
  const auto found = std::ranges::find(claims, &claim);
  return found == claims.begin() ? main : *std::prev(found);
}

Cursor* Viewer::after(const Cursor& cursor) const {
  Cursor* previous = main;
  for (Cursor* claim : claims) {
    if (std::exchange(previous, claim) == &cursor) return claim;
  }
  return nullptr;
}

}  // namespace kvod::sharing
