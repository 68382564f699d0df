#pragma once

#include <algorithm>
#include <span>
#include <utility>

namespace kvod::lab {

// What a scenario means by store:leader, given the machine of each group's leader. Of machines that
// lead as many it is the last, since group 0, which has no viewers, leads on the first.
inline int machine_with_most(std::span<const int> leaders) {
  return std::ranges::max(leaders, {}, [&](int machine) {
    return std::pair(std::ranges::count(leaders, machine), machine);
  });
}

}  // namespace kvod::lab
