#include "lab/run/firewall.h"

#include <fmt/format.h>

#include "lab/hosts/layout.h"
#include "lab/hosts/tool.h"
#include "lab/scenario/service_group_map.h"

namespace kvod::lab {
namespace {

// Which of the packets between the two ends are dropped.
std::string victims_of(const FaultSpec& fault) {
  if (fault.kind == FaultKind::kLossy) {
    return fmt::format("ip protocol tcp numgen random mod 1000000 < {:.0f}", fault.loss * 1e6);
  }
  if (fault.kind == FaultKind::kMtu) {
    return fmt::format("ip protocol tcp meta length > {}", fault.mtu);
  }
  return fault.flap ? "ip protocol tcp" : "";
}

}  // namespace

bool Firewall::has_a_part_in(const FaultSpec& fault) {
  using enum FaultKind;
  return fault.kind == kCut || fault.kind == kLossy || fault.kind == kMtu;
}

void Firewall::impose(std::size_t id, cluster::NodeName target, const FaultSpec& fault) const {
  const std::string self = cluster_.node(target).address.host();
  std::string peers = "!= " + self;
  std::string destinations = peers;
  if (fault.from) {
    std::vector<std::string> hosts = hosts_of(*fault.from);
    peers = fmt::format("{{ {} }}", fmt::join(hosts, ", "));
    if (fault.role != Role::kStore && fault.from == listeners_of(fault.role)) {
      for (std::string& way : multicast_ways()) hosts.push_back(std::move(way));
    }
    destinations = fmt::format("{{ {} }}", fmt::join(hosts, ", "));
  }

  std::string rules = fmt::format("ip saddr {0} ip daddr {0} accept; ", self);
  const std::string victims = victims_of(fault);
  rules += fmt::format("ip saddr {} ip daddr {} {} drop; ", self, destinations, victims);
  if (!fault.one_way) {
    rules += fmt::format("ip saddr {} ip daddr {} {} drop; ", peers, self, victims);
  }
  run_program({kFromPath, "nft",
               fmt::format("table ip cut{} {{ chain cut {{ type filter hook prerouting "
                           "priority 0; {} }}; }}",
                           id, rules)});
}

void Firewall::lift(std::size_t id) {
  run_program({kFromPath, "nft", fmt::format("delete table ip cut{}", id)});
}

std::vector<std::string> Firewall::hosts_of(Role role) const {
  std::vector<std::string> hosts;
  if (role == Role::kBoxes) {
    for (const std::uint32_t ip : box_ips_) hosts.push_back(Address{ip}.host());
    hosts.push_back(ServiceGroupMap::kAllAddresses.to_string());
  } else {
    for (const cluster::Node& node : cluster_.all(cluster_role(role))) {
      hosts.push_back(node.address.host());
    }
  }
  return hosts;
}

std::vector<std::string> Firewall::multicast_ways() const {
  std::vector<std::string> ways = {"224.0.0.0/4"};
  for (const Address relay : cluster_.relays()) ways.push_back(relay.host());
  return ways;
}

}  // namespace kvod::lab
