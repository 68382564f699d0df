#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/core/ids.h"
#include "protocol/transport/meters.h"

namespace kvod::access {

// Bounds what a node spends on boxes that flee to it again and again. Each flight is a start here
// and at a server, and gains nothing if the box's own line or processor is at fault. A failure
// brings each box once, so a box's first flights are free, however many boxes come.
class FlightBudget {
 public:
  bool admits(Time now, ScreenId screen) const {
    const auto found = boxes_.find(screen);
    return found == boxes_.end() || found->second.flights < kFree || now >= repeats_.open_at();
  }

  // `viewers`: that the node has.
  void count(Time now, ScreenId screen, std::size_t viewers) {
    Box& box = boxes_[screen];
    box.fled_at = now;
    if (++box.flights <= kFree) return;
    repeats_.spend(now, 1 / static_cast<double>(std::max(viewers, kLeastViewers)));
  }

  void tidy(Time now) {
    absl::erase_if(boxes_, [now](const auto& box) { return now >= box.second.fled_at + kCalm; });
  }

 private:
  static constexpr int kFree = 2;
  static constexpr Duration kCalm = std::chrono::seconds(60);
  // As shares of the viewers: in each second, which is about what their own controls cost, and at
  // once. A small node has the budget of a larger one, since a few starts harm nobody.
  static constexpr double kEachSecond = 0.0025;
  static constexpr double kAtOnce = 0.05;
  static constexpr std::size_t kLeastViewers = 200;

  struct Box {
    int flights = 0;
    Time fled_at;
  };

  absl::flat_hash_map<ScreenId, Box> boxes_;
  transport::TokenBucket repeats_{kEachSecond, kAtOnce};
};

}  // namespace kvod::access
