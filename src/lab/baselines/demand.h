#pragma once

#include <cstdint>
#include <vector>

#include "lab/audience/script.h"
#include "lab/report/series.h"

namespace kvod::lab {

// One viewer's unbroken normal play.
struct Play {
  Seconds from = 0;
  Seconds until = 0;
  Seconds phase = 0;  // the position in the film, less the clock
  std::uint32_t title = 0;
  std::uint32_t node = 0;
};

// What an audience asks for if every wish is met at once.
struct Demand {
  std::vector<Play> plays;  // by node, then in order of their start
  Series scans;             // every design spends a stream on each

  // Those under way at `t`: by title, and within a title the foremost first.
  std::vector<Play> playing_at(Seconds t) const;
};

Demand demand_of(const Audience& audience);

}  // namespace kvod::lab
