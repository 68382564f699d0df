#pragma once

#include "service/capacity/total.h"
#include "service/sharing/access/absences.h"
#include "service/sharing/access/film.h"

namespace kvod::sharing {

// The reservations of a node's sessions, summed by their homes, and of its boxes that have fallen
// silent.
class Reservations {
 public:
  explicit Reservations(const AccessLimits& limits) : limits_(limits) {}

  Reservation reservation_for(const Viewer& viewer, Mode mode, Phase picture) const;
  // Books the reservation that a viewer needs in that mode and place, instead of the one it holds.
  void hold(Viewer& viewer, Mode mode, Phase picture);
  // Puts back one that the viewer held earlier, or none.
  void restore(Viewer& viewer, const std::optional<Reservation>& reservation);
  void release(Viewer& viewer) { restore(viewer, std::nullopt); }

  // The viewer's box has fallen silent, perhaps through no fault of its own. Its place is kept.
  void expect_back(const Viewer& viewer, Time now);
  // A box has opened a session here, so the silent ones may be able to come back too.
  void hear_a_box(Time now);
  Absences& absences() { return absences_; }
  void advance(Time now);

  std::size_t viewers() const { return viewers_; }
  std::size_t absent_viewers() const { return absences_.screens(); }
  Rate unshared() const { return unshared_.value(); }  // their streams, if no two shared one
  // Fills in all that follows from the viewers.
  void describe(Occupancy& node) const;

 private:
  struct Home {
    int viewers = 0;
    capacity::Total streams;
  };

  bool shares_with(int others) const;
  void count(Film& film, const Reservation& reservation, int sign);

  const AccessLimits& limits_;
  std::map<AccessId, Home> homes_;  // this node among them
  std::size_t viewers_ = 0;
  capacity::Total unshared_;
  capacity::Total paused_;
  capacity::Total in_crowds_;  // the streams of viewers who count for none of their own
  capacity::Total unleased_repair_;
  Absences absences_;
  Time back_by_ = kNever;
};

}  // namespace kvod::sharing
