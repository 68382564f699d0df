#pragma once

#include <algorithm>

#include "base/core/units.h"

namespace kvod::capacity {

// Trunk reservation. Near a full budget, small titles would take each scrap of room as it came
// free, and a large one would never find enough. So once a title has been turned away, smaller ones
// are judged for a while as if they were as large, and all have the same chance.
class TrunkReserve {
 public:
  // A control that waits is repeated well within the first. A newcomer does not wait, so the room
  // is kept for the next one.
  static constexpr Duration kForControls = std::chrono::milliseconds(400);
  static constexpr Duration kForNewcomers = std::chrono::minutes(10);

  explicit TrunkReserve(Duration lasts) : lasts_(lasts) {}

  // No more than `most` is kept, or a title that can never fit would shut out all the others.
  void turned_away(Time now, Rate title, Rate most) {
    if (now < until_ && title < title_) return;
    title_ = title;
    kept_ = std::min(title, most);
    until_ = now + lasts_;
  }

  // How many times its own needs must be free for a title of this rate to be let in. At least 1.
  double scale_for(Time now, Rate title) const {
    return now < until_ ? std::max(1.0, kept_ / title) : 1;
  }

 private:
  Duration lasts_;
  Rate title_;
  Rate kept_;
  Time until_ = Time::min();
};

}  // namespace kvod::capacity
