#pragma once

#include "service/sharing/access/buffer_price.h"
#include "service/sharing/access/rings.h"
#include "service/sharing/capacity.h"
#include "service/sharing/lead_debt.h"

namespace kvod::sharing {

// The virtual streams that an access node sends to its boxes, and who rides which.
//
// A viewer can ride any stream from its lead up to a box's room ahead of its picture. Riding far
// ahead moves film out of the synch buffer; riding with others saves the node's own streams.
class Plant {
 public:
  Plant(const AccessLimits& limits, Rings& rings, const BufferPrice& price, Streams& transport);

  // Turns a mark into a private virtual stream.
  void start(Cursor& mark, Seconds phase, Seconds now);
  // Ends the viewer's rides at once.
  void drop(Viewer& viewer, Seconds now);
  // Lets what was due finish, and leaves a mark where the viewer's film then ends.
  void park(Viewer& viewer, Seconds now);
  // Keeps the viewer's streams within what the box can take, after its picture's phase changed.
  void retime(Viewer& viewer, Seconds now);

  // Ends the rides that are over, and holds each stream behind the ring's head.
  void update(Ring& ring, Seconds now);
  // Makes one move that saves memory or streams. Failing that, lowers `next` to when one is due.
  bool regroup(Ring& ring, Seconds now, Seconds& next);

  // Beside the `promised` leads of starts that wait only for a server.
  bool can_build_a_lead(Seconds now, Priority priority, int promised) const {
    return debt_.bearable(now, reserved(), priority, promised * kLead);
  }
  bool keeps_up(Seconds now, Priority priority) const { return debt_.keeps_up(now, priority); }
  bool has_room(Seconds now, std::size_t streams, Priority priority) const {
    return capacity_.has_room(now, reserved() + streams, priority);
  }
  PlantCapacity& capacity() { return capacity_; }
  // Reservations that are not virtual streams yet, or are for scans.
  void reserve(int streams) { reserved_ += streams; }
  std::size_t reserved() const { return static_cast<std::size_t>(reserved_); }

 private:
  Cursor& open(Ring& ring, Seconds position, Seconds phase, Seconds now);
  void set_going(Cursor& cursor, Seconds phase, Seconds now);
  void pace(Cursor& stream, Seconds now);
  void board(Cursor& stream, const Ride& ride, Seconds now);
  void alight(Viewer& viewer, Cursor*& cursor, Seconds now);
  void finish(Viewer& viewer, Cursor*& cursor, Seconds now);
  void transfer(Viewer& viewer, Cursor& to, Seconds from, Seconds now);
  void retime_claims(const Viewer& viewer, Seconds picture, Seconds now);
  bool take_up_claim(Cursor& claim, Seconds now, Seconds& next);
  bool move_riders(Cursor& stream, bool hindmost, Seconds now);

  PlantCapacity capacity_;
  LeadDebt debt_;
  Rings& rings_;
  const BufferPrice& price_;
  Streams& transport_;
  std::int64_t reserved_ = 0;
  StreamId last_id_{};
};

}  // namespace kvod::sharing
