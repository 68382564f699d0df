#pragma once

#include <set>

#include "base/core/directory.h"
#include "base/core/failure_domains.h"

namespace kvod {

// A few servers, spread over the list, keep watch on the store and on who has fallen silent. If all
// did, the work would grow with the square of their number. Those may all be in one site, so the
// first servers of the first sites keep watch too.
inline bool is_lookout(const Directory& directory, ServerId server) {
  constexpr std::size_t kMostLookouts = 6;
  const auto listed = directory.servers.find(server);
  if (listed == directory.servers.end()) return true;
  const std::size_t apart = (directory.servers.size() + kMostLookouts - 1) / kMostLookouts;
  if (std::distance(directory.servers.begin(), listed) % apart == 0) return true;
  std::set<std::string_view> sites;
  for (const auto& [id, site] : directory.sites) {
    const bool is_first = directory.servers.contains(id) && sites.insert(site).second;
    if (id == server) return is_first && sites.size() <= FailureDomains::kFewestSites;
  }
  return false;
}

}  // namespace kvod
