#pragma once

#include <absl/container/btree_map.h>

#include "service/sharing/access/model.h"

namespace kvod::sharing {

// The geometry of the synch buffer: where its rings and cursors are, how much film they hold, and
// when each ring next needs attention.
class Rings {
 public:
  explicit Rings(Seconds budget) : budget_(budget) {}

  // Brings a ring's positions up to `now`. This comes before any change to it.
  static void settle(Ring& ring, Seconds now);
  // Settles a ring and has it looked at again at once.
  void touch(Ring& ring, Seconds now);

  // The ring that holds the film from `position` on, or would hold it next.
  static Ring* find(const Film& film, Seconds position, Seconds now);
  Ring& find_or_open(Film& film, Seconds position, Seconds now);
  void close(Ring& ring);
  // Moves the cursors behind `cut` to a new ring, with no feed, that ends there.
  Ring& split(Ring& ring, Seconds cut, Seconds now);
  // The next ring, if this one's head has run into it.
  static Ring* collision(const Ring& ring, Seconds now);
  // Takes over the next ring's film and cursors. Its feed must have been dealt with.
  void absorb(Ring& ring, Ring& next);

  Cursor& add_cursor(Ring& ring, Seconds position, Seconds now);
  Cursor& add_mark(Ring& ring, const Ride& ride, Seconds now);
  // Removes the cursor, if there is one, and clears the pointer.
  void remove(Cursor*& cursor, Seconds now);
  // Takes a claim from its viewer, whose ring before it must then be fed further.
  void unclaim(Cursor& claim, Seconds now);
  void unclaim_all(Viewer& viewer, Seconds now);

  // Fixes the ring's course until `latest` or the next change in its geometry. Behind each virtual
  // stream it keeps `history(riders)` seconds.
  template <typename History>
  void schedule(Ring& ring, Seconds now, Seconds latest, const History& history) {
    ring.tail_phase = ring.tail_stop = kForever;
    for (const auto& cursor : ring.cursors) {
      const Seconds kept = history(*cursor);
      if (cursor->moving(now)) {
        ring.tail_phase = std::min(ring.tail_phase, cursor->phase - kept);
      } else {
        ring.tail_stop = std::min(ring.tail_stop, cursor->from - kept);
      }
    }
    book(ring, now, latest);
  }
  Ring* due(Seconds now) const;
  Seconds deadline() const;

  Seconds held(Seconds now) const { return base_ + static_cast<Seconds>(growth_) * now; }
  // The most that rings may hold. The rest is for whole blocks, repair and scan pictures.
  Seconds limit() const;
  Seconds full_at() const;
  // Even a ring that holds nothing for a merge needs room for the blocks that pass through it.
  bool has_room_for_another() const;

 private:
  Ring& insert(Film& film, std::size_t index, Span span, Seconds now);
  void book(Ring& ring, Seconds now, Seconds latest);
  void enter(Ring& ring, Seconds base, int growth);
  void wake(Ring& ring, Seconds at);

  Seconds budget_;
  absl::btree_map<std::pair<Seconds, std::uint64_t>, Ring*> agenda_;
  std::uint64_t serials_ = 0;
  std::size_t count_ = 0;
  Seconds base_ = 0;
  std::int64_t growth_ = 0;
};

}  // namespace kvod::sharing
