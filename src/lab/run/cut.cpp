#include "lab/run/cut.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/os/replace_file.h"
#include "lab/hosts/layout.h"
#include "lab/hosts/tool.h"

namespace kvod::lab {
namespace {

// Who listens to the groups that a node of this role sends to.
std::optional<Role> audience_of(Role sender) {
  if (sender == Role::kServer) return Role::kAccess;
  if (sender == Role::kAccess) return Role::kBoxes;
  return std::nullopt;
}

}  // namespace

void Cuts::cut(std::size_t id, cluster::NodeName target, const FaultSpec& fault) {
  const std::string self = cluster_.node(target).address.host();
  std::string peers = "!= " + self;
  std::string destinations = peers;
  if (fault.from) {
    std::vector<std::string> hosts = hosts_of(*fault.from);
    peers = fmt::format("{{ {} }}", fmt::join(hosts, ", "));
    if (fault.from == audience_of(fault.role)) {
      for (std::string& way : multicast_ways()) hosts.push_back(std::move(way));
    }
    destinations = fmt::format("{{ {} }}", fmt::join(hosts, ", "));
  }

  std::string rules = fmt::format("ip saddr {0} ip daddr {0} accept; ", self);
  rules += fmt::format("ip saddr {} ip daddr {} drop; ", self, destinations);
  if (!fault.one_way) rules += fmt::format("ip saddr {} ip daddr {} drop; ", peers, self);
  run_program({kFromPath, "nft",
               fmt::format("table ip cut{} {{ chain cut {{ type filter hook prerouting "
                           "priority 0; {} }}; }}",
                           id, rules)});

  if (fault.role == Role::kAccess && !fault.one_way &&
      fault.from.value_or(Role::kServer) == Role::kServer) {
    deaf_.push_back({id, target});
    write_deaf_file(target);
  }
}

void Cuts::heal(std::size_t id, cluster::NodeName target) {
  run_program({kFromPath, "nft", fmt::format("delete table ip cut{}", id)});
  if (std::erase_if(deaf_, [id](const Deafness& deaf) { return deaf.id == id; }) != 0) {
    write_deaf_file(target);
  }
}

std::vector<std::string> Cuts::hosts_of(Role role) const {
  std::vector<std::string> hosts;
  if (role == Role::kBoxes) {
    for (const std::uint32_t ip : box_ips_) hosts.push_back(Address{ip}.host());
  } else {
    for (const cluster::Node& node : cluster_.all(cluster_role(role))) {
      hosts.push_back(node.address.host());
    }
  }
  return hosts;
}

std::vector<std::string> Cuts::multicast_ways() const {
  std::vector<std::string> ways = {"224.0.0.0/4"};
  for (const Address relay : cluster_.relays()) ways.push_back(relay.host());
  return ways;
}

void Cuts::write_deaf_file(cluster::NodeName node) const {
  std::vector<std::string> senders;
  if (std::ranges::count(deaf_, node, &Deafness::node) != 0) senders = hosts_of(Role::kServer);
  os::replace_file(cluster_.deaf_file(node), fmt::to_string(fmt::join(senders, "\n")));
}

}  // namespace kvod::lab
