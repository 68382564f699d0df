#pragma once

#include <optional>

#include "service/capacity/budget.h"
#include "service/sharing/streams.h"

namespace kvod::sharing {

// The film that a new ride owes at once, at either hop. It must be leased to come at least as fast
// as it is shown, since the picture has no lead yet.
struct Backlog {
  Rate rate;  // of the title
  Rate line;
  // The ride has a stream to itself for some time, whose lease sends its film in order.
  bool alone = false;
  // The picture is moving, so it cannot wait, and others like it are asking at the same moment.
  bool hurried = false;

  // The start that it needs, if any. A hurried one builds its lead from the spare.
  std::optional<capacity::StartRate> start() const {
    constexpr double kLeastGain = 0.5;
    if (hurried) return alone ? std::nullopt : std::optional(as_shown(rate));
    return capacity::StartRate{((alone ? 0 : 1) + kLeastGain) * rate,
                               std::max(line - rate, capacity::kLeastStart)};
  }

  static capacity::StartRate as_shown(Rate rate) { return {rate, rate}; }
};

}  // namespace kvod::sharing
