#pragma once

#include "base/core/time.h"

namespace kvod::transport {

// Policy tells the time in floating point. Waking it a microsecond late makes sure that its
// deadline has passed however that rounds.
template <typename Policy>
Time deadline_of(const Policy& policy) {
  return to_time(policy.deadline() + 1e-6);
}

template <typename Policy>
void catch_up(Policy& policy, Time now) {
  if (to_seconds(now) >= policy.deadline()) policy.advance(to_seconds(now));
}

}  // namespace kvod::transport
