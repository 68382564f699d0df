#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "base/core/time.h"

namespace kvod::box {

// A node's word of the date, within the years from 1970 to 2200, so that no sum with it overflows.
inline std::int64_t possible_date(std::int64_t ms) {
  return std::clamp<std::int64_t>(ms, 0, 7'258'118'400'000);
}

// The store's date at each moment of the box's own clock, which has no calendar and may stop.
class StoreClock {
 public:
  // The store's date is `date_ms` now. `time_asleep` is as in Options.
  StoreClock(Time now, std::int64_t date_ms, std::function<Duration()> time_asleep);

  // Whether the box has slept since the last call. All that came before `now` is then older.
  bool notice_sleep(Time now);
  // A node read a message that was sent at `sent`, and answered with this date.
  void correct(Time now, Time sent, std::int64_t date_ms);

  Duration age(Time at) const;  // with its sleeps
  std::int64_t date_of(Time at) const;
  // The store holds a place of this moment. Its date then stands, however the box's clock drifts.
  void pin(Time at) { pinned_ = {at, date_of_act(at)}; }
  std::int64_t date_of_act(Time at) const;
  // When a message that is sent now should reach a node.
  std::int64_t date_of_arrival(Time now) const;

 private:
  struct Sleep {
    Time woke;
    Duration length;
  };
  struct Dated {
    Time at;
    std::int64_t date_ms;
  };

  std::function<Duration()> time_asleep_;
  Duration asleep_{};
  std::vector<Sleep> sleeps_;
  Time began_at_;
  Time told_at_;
  std::int64_t told_ms_;
  Duration slow_way_there_{};
  std::optional<Dated> pinned_;
};

}  // namespace kvod::box
