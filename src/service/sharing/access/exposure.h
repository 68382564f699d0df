#pragma once

#include <deque>

#include "service/sharing/access/film.h"

namespace kvod::sharing {

// What a node's viewers would need if they had to start afresh at its peers, and what those who are
// paused or have fallen silent will want back.
class Exposure {
 public:
  explicit Exposure(const AccessLimits& limits) : limits_(limits) {}

  // Counts a viewer in or out, as its mode, picture and home are.
  void count(const Viewer& viewer, int change);
  // The viewer's box has fallen silent, perhaps through no fault of its own. It is still counted.
  void expect_back(const Viewer& viewer, Time now);
  // A box has opened a session here. If it has been admitted before, it may be one of those.
  void arrive(const Viewer& viewer, Time now);
  void advance(Time now);

  std::size_t viewers() const { return viewers_; }
  // Fills in all that follows from the viewers.
  void describe(Occupancy& node) const;

 private:
  struct Home {
    int viewers = 0;
    Rate streams;
  };
  struct Absence {
    Time until;
    Rate streams;
  };

  void end_an_absence();

  const AccessLimits& limits_;
  std::map<AccessId, Home> homes_;  // this node among them
  std::size_t viewers_ = 0;
  Rate paused_;     // the streams that they will want back
  Rate in_crowds_;  // of the viewers who count for no stream of their own
  Rate unleased_repair_;
  std::deque<Absence> absences_;
  Rate absent_;
  Time back_by_ = kNever;
};

}  // namespace kvod::sharing
