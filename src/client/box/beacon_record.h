#pragma once

#include <algorithm>
#include <array>

#include "base/core/time.h"

namespace kvod::box {

// How regularly one node's beacon has come.
class BeaconRecord {
 public:
  void heard(Time now) {
    if (!is_heard(now)) {
      std::shift_right(resumed_.begin(), resumed_.end(), 1);
      resumed_.front() = now;
    }
    last_ = now;
  }

  bool ever_heard() const { return last_ != Time::min(); }
  bool is_heard(Time now) const { return now <= last_ + kBeaconBreak; }
  // For how long it has come with no break.
  Duration steady_for(Time now) const {
    return is_heard(now) ? last_ - resumed_.front() : Duration{};
  }
  // How often it has come back in the last 2 s, up to four times.
  int breaks(Time now) const {
    return static_cast<int>(
        std::ranges::count_if(resumed_, [now](Time at) { return now < at + kRemembered; }));
  }

 private:
  static constexpr Duration kBeaconBreak = std::chrono::milliseconds(190);  // three were lost
  static constexpr Duration kRemembered = std::chrono::seconds(2);

  Time last_ = Time::min();
  std::array<Time, 4> resumed_{last_, last_, last_, last_};  // newest first
};

}  // namespace kvod::box
