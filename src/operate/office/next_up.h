#pragma once

#include "operate/office/accounts.h"

namespace kvod::office {

struct NextUp {
  const Title* episode = nullptr;
  store::Date watched;  // when the household was last in its series
};

bool is_an_episode(const Title& title);
// The edition of each episode that is on view, or last was.
std::vector<const Title*> find_episodes(const Directory& directory);

// For each series, the episode that the household was last in if that is unfinished, and otherwise
// the first after it that is on offer and that they have not finished. The latest comes first.
std::vector<NextUp> find_next_up(const Viewings& viewings,
                                 const std::vector<const Title*>& episodes, store::Date now);
Json describe_next_up(const NextUp& next);

}  // namespace kvod::office
