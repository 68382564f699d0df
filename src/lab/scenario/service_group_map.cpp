#include "lab/scenario/service_group_map.h"

#include <bit>
#include <set>

#include "base/core/error.h"

namespace kvod::lab {

ServiceGroupMap::ServiceGroupMap(const Scenario& scenario) {
  const ClusterSpec& cluster = scenario.cluster;
  std::vector<std::uint32_t> next_ips;
  std::uint32_t unused = kAllAddresses.first;
  for (int index = 0; index < std::ssize(cluster.service_groups); ++index) {
    std::uint32_t boxes = 0;
    std::set<int> hubs;
    for (const AudienceSpec& audience : scenario.audiences) {
      if (audience.service_group != index) continue;
      boxes += audience.viewers;
      for (const int node : audience.nodes) hubs.insert(cluster.hub_of(node));
    }
    if (hubs.size() > 1) {
      throw UsageError("audience.nodes: the boxes of service group {} must all be in one hub",
                       index);
    }
    const std::uint32_t size = std::bit_ceil(boxes);
    const Subnet subnet{(unused + size - 1) / size * size, 32 - std::countr_zero(size)};
    unused = subnet.first + size;
    if (!kAllAddresses.contains(unused - 1)) {
      throw UsageError("cluster.service_groups: their boxes do not fit {}",
                       kAllAddresses.to_string());
    }
    const int hub = hubs.empty() ? 0 : *hubs.begin();
    groups_.push_back({.name = std::to_string(index),
                       .hub = cluster.hub_size > 0 ? std::to_string(hub) : "",
                       .subnets = {subnet},
                       .streams = from_streams(cluster.service_groups[index])});
    next_ips.push_back(subnet.first);
  }
  for (const AudienceSpec& audience : scenario.audiences) {
    Seats& seats = audiences_.emplace_back(audience.viewers);
    if (!audience.service_group) continue;
    std::uint32_t& next_ip = next_ips[*audience.service_group];
    seats.first_ip = std::exchange(next_ip, next_ip + seats.count);
  }
}

std::optional<std::uint32_t> ServiceGroupMap::ip_of(std::uint32_t seat) const {
  for (const auto& [count, first_ip] : audiences_) {
    if (seat < count) return first_ip ? std::optional(*first_ip + seat) : std::nullopt;
    seat -= count;
  }
  return std::nullopt;
}

}  // namespace kvod::lab
