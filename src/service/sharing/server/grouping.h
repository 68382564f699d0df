#pragma once

#include <span>
#include <vector>

#include "base/core/phase.h"

namespace kvod::sharing {

// One playing viewer of a title, anywhere in the region.
struct Candidate {
  Phase need;
  Seconds room = 0;      // its box takes film from this much further ahead at no cost
  std::size_t node = 0;  // an index into the prices
  bool leads = false;    // as things stand
};

// Chooses who should lead a lasting stream, so that streams and buffered film together cost least.
// Everybody else follows the nearest leader ahead, and each node holds that stream's film until the
// last of its followers there has room for it. `stream_worth` is each node's price: the seconds of
// film that it would hold to save one stream. The viewers come foremost first.
std::vector<bool> choose_leaders(std::span<const Candidate> viewers,
                                 std::span<const Seconds> stream_worth);

}  // namespace kvod::sharing
