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
    if (since_ <= now - kTimeToHearOthers) aside_until_ = now + kTimeToLeave;
  }

  bool stands_aside(Time now) const { return now < aside_until_; }

 private:
  // If all were held up together, they have said so by then.
  static constexpr Duration kTimeToHearOthers = 2 * transport::Link::kTimeout;
  // The first boxes to leave make this node punctual and its peers busy. The others must still go,
  // since their film is already overdue.
  static constexpr Duration kTimeToLeave = std::chrono::seconds(1);

  Time since_ = kNever;
  Time aside_until_{};
};

}  // namespace kvod::access
