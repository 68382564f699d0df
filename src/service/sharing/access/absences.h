#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "base/core/ids.h"
#include "service/capacity/total.h"

namespace kvod::sharing {

// The room that is kept for screens whose sessions have ended with their viewings still open. A
// screen has at most one absence, which ends when its next session is given room. So it outlasts a
// refusal.
class Absences {
 public:
  void begin(ScreenId screen, Rate streams, Time until) {
    end(screen);
    by_screen_[screen] = {until, streams};
    by_end_.emplace(until, screen);
    streams_.count(streams, 1);
  }

  void end(ScreenId screen) {
    const auto absence = by_screen_.extract(screen);
    if (!absence) return;
    by_end_.erase({absence.mapped().until, screen});
    streams_.count(absence.mapped().streams, -1);
  }

  void end_those_due(Time now) {
    while (!by_end_.empty() && now >= by_end_.begin()->first) end(by_end_.begin()->second);
  }

  std::size_t screens() const { return by_screen_.size(); }
  Rate streams() const { return streams_.value(); }
  Rate streams_of(ScreenId screen) const {
    const auto absence = by_screen_.find(screen);
    return absence == by_screen_.end() ? Rate{} : absence->second.streams;
  }

 private:
  struct Absence {
    Time until;
    Rate streams;
  };

  absl::flat_hash_map<ScreenId, Absence> by_screen_;
  absl::btree_set<std::pair<Time, ScreenId>> by_end_;
  capacity::Total streams_;
};

}  // namespace kvod::sharing
