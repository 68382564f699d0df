#pragma once

#include <cstdint>
#include <vector>

#include "lab/audience/script.h"

namespace kvod::lab {

// One viewer's unbroken normal play.
struct Play {
  Seconds from = 0;
  Seconds until = 0;
  Seconds phase = 0;  // the position in the film, less the clock
  std::uint32_t title = 0;
  std::uint32_t node = 0;
  std::uint32_t audience = 0;
  float streams = 1;  // its title's rate
  Seconds stays = 0;  // after `until`, in a pause or scan, before it plays this title again
};

// What an audience asks for if every wish is met at once.
struct Demand {
  std::vector<Play> plays;  // by node, then in order of their start
  std::vector<Play> scans;  // every design spends a stream on each

  // Those under way at `t`: by title, and within a title the foremost first.
  std::vector<Play> playing_at(Seconds t) const;
};

Demand demand_of(const Audience& audience);
// By title: whether it was missing from the evenings of the scenario's [history].
std::vector<bool> new_titles_of(const Audience& audience);
// Of an evening of the scenario's [history], so many days ago. It leaves out the titles that were
// not there then, and the audiences that have come for one title.
Demand earlier_demand(const Audience& audience, int ago);

}  // namespace kvod::lab
