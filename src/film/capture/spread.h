#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "base/core/directory.h"

namespace kvod::capture {

// The servers that are not among a title's `voters`, best first for joining them: by how few of
// them their sites have, and then by rank.
inline std::vector<ServerId> rank_candidates(const Directory& directory, TitleId title,
                                             const std::set<ServerId>& voters) {
  std::multiset<std::string_view> taken;
  for (const auto& [server, site] : directory.sites) {
    if (voters.contains(server)) taken.insert(site);
  }
  std::vector<ServerId> candidates = directory.rank_servers(title);
  std::erase_if(candidates, [&](ServerId server) { return voters.contains(server); });
  std::ranges::stable_sort(candidates, {}, [&](ServerId server) {
    const auto site = directory.sites.find(server);
    return site == directory.sites.end() ? 0 : taken.count(site->second);
  });
  return candidates;
}

}  // namespace kvod::capture
