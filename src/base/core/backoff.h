#pragma once

#include <algorithm>

#include "base/core/random.h"
#include "base/core/time.h"

namespace kvod {

// Exponential back-off with jitter, for every repeat of something that has failed or gone
// unanswered. The caller counts the repeats, so one constant serves any number of requests.
struct Backoff {
  Duration first;
  Duration longest;

  // The wait doubles with each repeat that has been made already.
  constexpr Duration ceiling(int repeats) const {
    Duration wait = first;
    for (; repeats > 0 && wait < longest; --repeats) wait *= 2;
    return std::min(wait, longest);
  }

  // A crowd that failed together must not repeat together. The jitter only ever shortens a wait, so
  // a deadline that was worked out from the ceilings holds.
  Duration wait(int repeats, Random& random) const {
    constexpr double kJitter = 0.25;
    return to_duration(to_seconds(ceiling(repeats)) * random.between(1 - kJitter, 1));
  }

  // For a peer whose answers are known to take so long: no wait ends before an answer is due.
  constexpr Backoff beyond(Duration answer_time) const {
    return {first + answer_time * 4 / 3, longest + answer_time * 4 / 3};
  }
};

}  // namespace kvod
