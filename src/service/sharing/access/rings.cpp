#include "service/sharing/access/rings.h"

namespace kvod::sharing {
namespace {

constexpr double kUsable = 0.995;
// A block stays a moment after its last cursor, in case a box lost part of it.
constexpr Seconds kOverheadPerRing = 0.3;
// A start's lead arrives at once, and stays until the box's line has carried it.
constexpr Seconds kRoomForStarts = 4 * kLead;
// With less, blocks are evicted before they are sent, and fetching them again swamps the servers.
constexpr Seconds kWorkingRoomPerRing = 0.9;

Ring* next_of(const Ring& ring) {
  const std::size_t next = ring.film->index_of(ring) + 1;
  return next < ring.film->rings.size() ? ring.film->rings[next].get() : nullptr;
}

bool tail_moving(const Ring& ring, Seconds now) {
  const Seconds line = now + ring.tail_phase;
  return line >= ring.tail - kTiny && line < ring.tail_stop - kTiny;
}

// When something in the ring next starts, stops or runs into something else.
Seconds next_change(const Ring& ring, Seconds now) {
  Seconds soonest = kForever;
  const auto when = [&](Seconds phase, Seconds position) {
    const Seconds at = position - phase;
    if (at > now + kTiny) soonest = std::min(soonest, at);  // false for NaN too
  };
  const Seconds head_phase = ring.feed ? ring.feed->phase : kParked;
  when(head_phase, ring.head);
  when(head_phase, ring.film->length);
  if (const Ring* next = next_of(ring); next != nullptr && head_phase > next->tail_phase) {
    when(head_phase, next->tail_at(now));
  } else if (next != nullptr) {
    when(head_phase, std::max(next->tail_at(now), next->tail_stop));
    if (now + next->tail_phase < next->tail) when(head_phase, next->tail);
  }
  when(ring.tail_phase, ring.tail);
  when(ring.tail_phase, ring.tail_stop);
  for (const auto& cursor : ring.cursors) {
    when(cursor->phase, cursor->from);
    when(cursor->phase, ring.film->length);
    if (cursor->phase > head_phase) when(cursor->phase, ring.head);
    for (const Ride& ride : cursor->rides) {
      if (ride.span.until == kForever) continue;
      when(cursor->phase, ride.span.until);
      when(head_phase, ride.span.until);
    }
  }
  return soonest;
}

}  // namespace

void Rings::settle(Ring& ring, Seconds now) {
  ring.tail = ring.tail_at(now);
  ring.head = ring.head_at(now);
  for (const auto& cursor : ring.cursors) cursor->from = std::min(cursor->at(now), ring.head);
}

void Rings::touch(Ring& ring, Seconds now) {
  settle(ring, now);
  if (ring.wake_at > now) wake(ring, now);
}

Ring* Rings::find(const Film& film, Seconds position, Seconds now) {
  // Film moves in whole blocks, so a ring answers for the block boundary at each of its ends.
  const BlockIndex block = film.timeline.block_from(position);
  const std::size_t behind = film.rings_up_to(position + kTiny, now);
  if (behind > 0) {
    Ring& ring = *film.rings[behind - 1];
    if (block <= film.timeline.block_from(ring.head_at(now))) return &ring;
  }
  if (behind < film.rings.size()) {
    Ring& ring = *film.rings[behind];
    if (block == film.timeline.block_from(ring.tail_at(now))) return &ring;
  }
  return nullptr;
}

Ring& Rings::find_or_open(Film& film, Seconds position, Seconds now) {
  if (Ring* ring = find(film, position, now)) return *ring;
  return insert(film, film.rings_up_to(position, now), {position, position}, now);
}

Ring& Rings::insert(Film& film, std::size_t index, Span span, Seconds now) {
  auto ring = std::make_unique<Ring>(
      Ring{.film = &film, .serial = ++serials_, .head = span.until, .tail = span.from});
  Ring& added =
      **film.rings.insert(film.rings.begin() + static_cast<std::ptrdiff_t>(index), std::move(ring));
  ++count_;
  wake(added, now);
  return added;
}

void Rings::close(Ring& ring) {
  enter(ring, 0, 0);
  wake(ring, kForever);
  --count_;
  auto& rings = ring.film->rings;
  rings.erase(rings.begin() + static_cast<std::ptrdiff_t>(ring.film->index_of(ring)));
}

Ring& Rings::split(Ring& ring, Seconds cut, Seconds now) {
  touch(ring, now);
  Ring& rear = insert(*ring.film, ring.film->index_of(ring), {ring.tail, cut}, now);
  ring.tail = cut;
  std::erase_if(ring.cursors, [&](std::unique_ptr<Cursor>& cursor) {
    if (cursor->from >= cut - kTiny) return false;
    cursor->ring = &rear;
    rear.cursors.push_back(std::move(cursor));
    return true;
  });
  return rear;
}

Ring* Rings::collision(const Ring& ring, Seconds now) {
  Ring* next = next_of(ring);
  if (next == nullptr) return nullptr;
  // Two rings that were just split touch, but the rear one waits, and the other moves away.
  const Seconds overlap = ring.head - next->tail_at(now);
  return overlap > (ring.head_moving(now) ? -kTiny : kTiny) ? next : nullptr;
}

void Rings::absorb(Ring& ring, Ring& next) {
  ring.head = std::max(ring.head, next.head);
  ring.tail = std::min(ring.tail, next.tail);
  for (auto& cursor : next.cursors) {
    cursor->ring = &ring;
    ring.cursors.push_back(std::move(cursor));
  }
  close(next);
}

Cursor& Rings::add_cursor(Ring& ring, Seconds position, Seconds now) {
  touch(ring, now);
  const Seconds from = std::clamp(position, ring.tail, ring.head);
  return *ring.cursors.emplace_back(std::make_unique<Cursor>(Cursor{.ring = &ring, .from = from}));
}

Cursor& Rings::add_mark(Ring& ring, const Ride& ride, Seconds now) {
  Cursor& mark = add_cursor(ring, ride.span.from, now);
  mark.rides.push_back(ride);
  return mark;
}

void Rings::remove(Cursor*& cursor, Seconds now) {
  const Cursor* const doomed = std::exchange(cursor, nullptr);
  if (doomed == nullptr) return;
  Ring& ring = *doomed->ring;
  touch(ring, now);
  std::erase_if(ring.cursors, [&](const auto& other) { return other.get() == doomed; });
}

void Rings::unclaim(Cursor& claim, Seconds now) {
  Viewer& viewer = *claim.rides.front().viewer;
  if (const Cursor* before = viewer.before(claim)) touch(*before->ring, now);
  const auto slot = std::ranges::find(viewer.claims, &claim);
  remove(*slot, now);
  viewer.claims.erase(slot);
}

void Rings::unclaim_all(Viewer& viewer, Seconds now) {
  while (!viewer.claims.empty()) unclaim(*viewer.claims.back(), now);
}

void Rings::book(Ring& ring, Seconds now, Seconds latest) {
  ring.tail = ring.tail_at(now);
  const int growth = int{ring.head_moving(now)} - int{tail_moving(ring, now)};
  enter(ring, ring.head - ring.tail - growth * now, growth);
  wake(ring, std::min(latest, next_change(ring, now)));

  // A tail that stands still may be run into from behind.
  const std::size_t index = ring.film->index_of(ring);
  if (index == 0) return;
  Ring& behind = *ring.film->rings[index - 1];
  if (!behind.feed) return;
  const Seconds stop = now + ring.tail_phase < ring.tail ? ring.tail : ring.tail_stop;
  const Seconds at = std::max(stop, ring.tail) - behind.feed->phase;
  if (at < behind.wake_at && (at > now + kTiny || behind.head_moving(now))) {
    wake(behind, std::max(at, now));
  }
}

void Rings::enter(Ring& ring, Seconds base, int growth) {
  base_ += base - std::exchange(ring.booked_base, base);
  growth_ += growth - std::exchange(ring.booked_growth, growth);
}

void Rings::wake(Ring& ring, Seconds at) {
  if (ring.wake_at < kForever) agenda_.erase({ring.wake_at, ring.serial});
  ring.wake_at = at;
  if (at < kForever) agenda_.emplace(std::pair{at, ring.serial}, &ring);
}

Ring* Rings::due(Seconds now) const {
  return deadline() <= now ? agenda_.begin()->second : nullptr;
}

Seconds Rings::deadline() const {
  return agenda_.empty() ? kForever : agenda_.begin()->first.first;
}

Seconds Rings::limit() const {
  const Seconds usable = std::min(budget_ * kUsable, budget_ - kRoomForStarts);
  return std::max(0.0, usable - kOverheadPerRing * static_cast<Seconds>(count_));
}

bool Rings::has_room_for_another() const {
  return kWorkingRoomPerRing * static_cast<Seconds>(count_) <= budget_;
}

Seconds Rings::full_at() const {
  return growth_ > 0 ? (limit() - base_) / static_cast<Seconds>(growth_) : kForever;
}

}  // namespace kvod::sharing
