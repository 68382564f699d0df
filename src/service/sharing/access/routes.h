#pragma once

#include "service/sharing/access/sources.h"

// The merge rule on the plant, which is the servers' rule with a box's memory for a reach. Viewers
// are served foremost first. Each takes every block that it can from the virtual streams that those
// ahead have called for, and leads a stream for the rest.
namespace kvod::sharing {

// What one virtual stream is to send.
struct Slot {
  Phase phase;
  ViewerId only{};
  BlockSet blocks;
  int riders = 0;
};

// A title's virtual streams, as they are or as they might be.
class Timetable {
 public:
  Timetable() = default;
  // Only the streams that one viewer's change can touch: those that it rides, and those in `band`.
  // A title in a storm has thousands more.
  Timetable(const Viewer& viewer, Band band, Time now);

  void add(const Viewer& viewer, const Route& route);
  // A stream that has other riders keeps all its blocks, until the title is next regrouped.
  void remove(const Viewer& viewer, const Route& route);

  std::span<const Slot> slots() const { return slots_; }  // foremost first
  std::span<const Slot> between(Phase least, Phase most) const;
  const Slot* find(const Viewer& viewer, Phase phase) const;  // null if nobody rides it

 private:
  std::vector<Slot>::iterator place_of(const Viewer& viewer, Phase phase);

  std::vector<Slot> slots_;
};

// A playing viewer, with its film's sources chosen.
struct Passenger {
  Viewer* viewer = nullptr;
  Phase need;
  Phase room;
  BlockSet lacking;
  Supply supply;
  Route route;
  bool companion = false;  // it has the sources and the route of the one ahead

  // The earliest that the end of its film can be sent, and the phase of that end's source.
  Phase earliest() const { return std::min(room, lasting()); }
  Phase lasting() const;
  // Whether that route, of a viewer ahead who lacks the same, is one stream within its room.
  bool can_ride(const Route& ahead) const {
    return ahead.size() == 1 && ahead.front().phase <= room + kJitter;
  }
};

// What boxes' spare memory may be spent on.
struct Thrift {
  // Film that only one group still needs goes to its boxes as early as it can, to free the buffer.
  bool sends_early = false;
  // A box with no more room than this saves more by prefetching than by being sent film early.
  Seconds most_prefetched = 0;
};

// All the phases at which a viewer who is starting may be given a ride.
Band band_of(const Passenger& passenger);

// Sets the route of the first of these, and leaves room on its stream for those behind.
void choose_route(std::span<Passenger> passengers, const Timetable& timetable, Thrift thrift,
                  Time now);
// Sets a route of one stream, which brings the film just in time.
void choose_single_ride(Passenger& passenger, const Timetable& timetable, Time now);

}  // namespace kvod::sharing
