#pragma once

#include <optional>

#include "base/core/time.h"

namespace kvod::box {

// Times a wait for a picture in which no clock runs that would name a gap.
class BlankWatch {
 public:
  // True once in each such wait, when the viewer is to be told of it.
  bool update(Time now, bool is_blank) {
    if (!is_blank) {
      tell_at_.reset();
    } else if (!tell_at_) {
      tell_at_ = now + kPatience;
    }
    if (now < deadline()) return false;
    tell_at_ = kNever;
    return true;
  }

  Time deadline() const { return tell_at_.value_or(kNever); }

 private:
  // The promise is 2 s. The margin is for a late timer.
  static constexpr Duration kPatience = std::chrono::milliseconds(1500);

  std::optional<Time> tell_at_;  // empty outside a wait
};

}  // namespace kvod::box
