#pragma once

#include "film/ingest/plan/tracks.h"

namespace kvod::ingest {

struct Gap {
  Seconds start = 0;
  Seconds end = 0;

  Seconds length() const { return end - start; }
};

// Where the film, on its own clock, lacks pictures that it should have, in order.
// A picture that is held on purpose, as a slide is, is no gap.
std::vector<Gap> find_gaps(const Tracks& tracks, const Survey& survey);

// Whether they are so short and few that a film of this length is worth showing with them.
bool are_brief(const std::vector<Gap>& gaps, Seconds length);

// Such as "6.2 s of its pictures are missing, first at 0:07".
std::string describe(const std::vector<Gap>& gaps);

}  // namespace kvod::ingest
