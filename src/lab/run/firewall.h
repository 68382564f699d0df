#pragma once

#include <string>
#include <vector>

#include "lab/scenario/scenario.h"
#include "operate/cluster/cluster.h"

namespace kvod::lab {

// Has the kernel drop packets in a private network, by nftables rules. It sees a train as one large
// packet, and one multicast packet on a loopback interface reaches all its members or none. So of
// film it only makes cuts that last, and each node's emulated link does the rest.
class Firewall {
 public:
  Firewall(const cluster::Cluster& cluster, std::vector<std::uint32_t> box_ips)
      : cluster_(cluster), box_ips_(std::move(box_ips)) {}

  static bool has_a_part_in(const FaultSpec& fault);

  // `id` tells overlapping faults apart.
  void impose(std::size_t id, cluster::NodeName target, const FaultSpec& fault) const;
  static void lift(std::size_t id);

 private:
  std::vector<std::string> hosts_of(Role role) const;
  std::vector<std::string> multicast_ways() const;

  const cluster::Cluster& cluster_;
  std::vector<std::uint32_t> box_ips_;
};

}  // namespace kvod::lab
