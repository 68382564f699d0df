#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/title.h"
#include "operate/cluster/cluster.h"

namespace kvod::upkeep {

struct Purge {
  std::vector<Title> erased;
  std::vector<std::string> refusals;  // one for each title that was kept, saying why
};

// Erases the retired titles of that name, or all of them. Unless it is forced, it keeps each one
// that somebody is watching, or may be, or whose successor is lost. Throws Error if no retired
// title has the name.
Purge purge(const cluster::Cluster& cluster, const std::optional<std::string>& name, bool force);

}  // namespace kvod::upkeep
