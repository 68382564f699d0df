#include "base/core/failure_domains.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/core/directory.h"

namespace kvod {
namespace {

// Sites are numbered from 0, and nodes that are alone from these.
constexpr std::uint64_t kFirstLoneServer = 1ULL << 32;
constexpr std::uint64_t kFirstLoneAccessNode = 2ULL << 32;

template <typename Id>
DomainId look_up(const std::vector<std::pair<Id, DomainId>>& in_sites, Id node,
                 std::uint64_t first_lone) {
  const auto found = std::ranges::lower_bound(in_sites, node, {}, &std::pair<Id, DomainId>::first);
  return found != in_sites.end() && found->first == node ? found->second
                                                         : DomainId{first_lone + raw(node)};
}

// A hub that is wholly in one site cannot outlast it, whatever room it keeps.
absl::flat_hash_set<std::string_view> hubs_in_several_sites(const Directory& directory) {
  absl::flat_hash_map<std::string_view, std::string_view> first_sites;
  absl::flat_hash_set<std::string_view> hubs;
  for (const auto& [id, node] : directory.access_nodes) {
    if (first_sites.try_emplace(node.hub, node.site).first->second != node.site) {
      hubs.insert(node.hub);
    }
  }
  return hubs;
}

}  // namespace

FailureDomains::FailureDomains(const Directory& directory) {
  if (!directory.site_room) return;
  absl::flat_hash_map<std::string_view, DomainId> numbers;
  const auto number_of = [&](std::string_view site) {
    return numbers.try_emplace(site, DomainId{numbers.size()}).first->second;
  };

  for (const auto& [server, site] : directory.sites) {
    if (directory.servers.contains(server)) servers_.emplace_back(server, number_of(site));
  }
  if (numbers.size() < kFewestSites) {
    servers_.clear();
  } else {
    sites_ = numbers.size();
    std::vector<int> sizes(sites_);
    for (const auto& [server, site] : servers_) ++sizes[raw(site)];
    most_servers_ = std::ranges::max(sizes);
  }

  const auto names_none = [](const auto& entry) { return entry.second.site.empty(); };
  if (std::ranges::all_of(directory.access_nodes, names_none)) return;
  const absl::flat_hash_set<std::string_view> spread = hubs_in_several_sites(directory);
  for (const auto& [id, node] : directory.access_nodes) {
    if (!node.site.empty() && spread.contains(node.hub)) {
      access_nodes_.emplace_back(id, number_of(node.site));
    }
  }
}

DomainId FailureDomains::of(ServerId server) const {
  return look_up(servers_, server, kFirstLoneServer);
}

DomainId FailureDomains::of(AccessId node) const {
  return look_up(access_nodes_, node, kFirstLoneAccessNode);
}

std::vector<ServerId> FailureDomains::servers_in(DomainId site) const {
  std::vector<ServerId> servers;
  for (const auto& [server, domain] : servers_) {
    if (domain == site) servers.push_back(server);
  }
  return servers;
}

// Copies are dealt to the sites in turn.
std::size_t FailureDomains::copies_to_leave(std::size_t left) const {
  if (sites_ == 0) return left + 1;
  const std::size_t in_each_site = (left + sites_ - 2) / (sites_ - 1);
  return left + std::clamp<std::size_t>(in_each_site, 1, most_servers_);
}

}  // namespace kvod
