#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/core/time.h"

namespace kvod::gateway::web {

// How long a page's messages have been held up, on the line or before a gateway that was frozen.
class Transit {
 public:
  // The message was sent at `stamp`, by a clock of the page's own.
  Duration delay_of(Time now, Duration stamp) {
    if (now > batch_began_ + kLongestBatch) {
      batch_began_ = now;
      delay_ = {};
    }
    const Time origin = now - stamp;
    delay_ += origin - std::exchange(origin_, origin).value_or(origin);
    delay_ = std::max(delay_, Duration{});
    return delay_;
  }

 private:
  // What was held up arrives together. A delay that lasts is the page's clock, which stood still.
  static constexpr std::chrono::seconds kLongestBatch{3};

  std::optional<Time> origin_;  // of the page's clock, if its last message took no time
  Time batch_began_;
  Duration delay_{};
};

}  // namespace kvod::gateway::web
