#pragma once

#include <map>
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

// Erases the retired titles of that name or id, or all of them. Unless it is forced, it keeps each
// one that somebody is watching, or may be, or may come back to under a grant, or whose successor
// is lost. Throws Error if no retired title has the name, or different films do.
Purge purge(const cluster::Cluster& cluster, const std::optional<std::string>& name, bool force);

// Says whether a purge that is not forced would keep a retired title. It is asked every few seconds
// for hours, so it remembers a viewer of each title, which saves it a search of all subscribers.
class NeedOfTitles {
 public:
  explicit NeedOfTitles(const cluster::Cluster& cluster) : cluster_(cluster) {}

  bool is_still_needed(const Title& title);

 private:
  const cluster::Cluster& cluster_;
  std::map<TitleId, SubscriberId> viewers_;
};

// The latest comes first. Throws Error if no title at all has that name or id, or if the retired
// ones are of different films.
std::vector<const Title*> find_retired_by(const Directory& directory,
                                          const std::string& name_or_id);

}  // namespace kvod::upkeep
