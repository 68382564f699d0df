#pragma once

#include "service/capacity/total.h"
#include "service/sharing/access/film.h"

namespace kvod::sharing {

// The reservations of a node's sessions, summed by their homes.
class Reservations {
 public:
  explicit Reservations(const AccessLimits& limits) : limits_(limits) {}

  Reservation reservation_for(const Viewer& viewer, Mode mode, Phase picture) const;
  // Books the reservation that a viewer needs in that mode and place, instead of the one it holds.
  void hold(Viewer& viewer, Mode mode, Phase picture);
  // Puts back one that the viewer held earlier, or none.
  void restore(Viewer& viewer, const std::optional<Reservation>& reservation);
  void release(Viewer& viewer) { restore(viewer, std::nullopt); }

  // What is kept in the hub for a viewer whose box has fallen silent.
  Rate room_to_come_back(const Viewer& viewer) const;

  std::size_t viewers() const { return viewers_; }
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
};

}  // namespace kvod::sharing
