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

  // Fills in all that follows from the viewers.
  void describe(Occupancy& node) const;

 private:
  struct Home {
    int viewers = 0;
    double streams = 0;
  };
  struct Absence {
    Time until;
    double streams = 0;
  };

  void end_an_absence();

  const AccessLimits& limits_;
  std::map<AccessId, Home> homes_;  // this node among them
  double paused_ = 0;               // the streams that they will want back
  int in_crowds_ = 0;               // viewers who count for no stream of their own
  double unleased_repair_ = 0;
  std::deque<Absence> absences_;
  double absent_ = 0;
  Time back_by_ = kNever;
};

}  // namespace kvod::sharing
