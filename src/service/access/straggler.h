#pragma once

#include <algorithm>

#include "protocol/transport/link/link.h"

namespace kvod::access {

// Patience is for lateness that is shared. A node that stays late by itself stands aside, so that
// its boxes leave as they would a dead one, while they still have film in hand.
class Straggler {
 public:
  // `alone`: its servers are punctual, and its peers have time for its viewers.
  void review(Time now, Duration lateness, bool alone) {
    const bool straggles = alone && lateness >= transport::Link::kTimeout;
    since_ = straggles ? std::min(since_, now) : kNever;
  }

  bool stands_aside(Time now) const { return since_ <= now - kTimeToHearOthers; }

 private:
  // If all were held up together, they have said so by then.
  static constexpr Duration kTimeToHearOthers = 2 * transport::Link::kTimeout;

  Time since_ = kNever;
};

}  // namespace kvod::access
