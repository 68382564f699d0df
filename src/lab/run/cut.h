#pragma once

#include <string>
#include <vector>

#include "lab/scenario/scenario.h"
#include "operate/cluster/cluster.h"

namespace kvod::lab {

// Cuts nodes off in a private network. The kernel drops the packets, TCP's too, by nftables rules.
// One multicast packet on a loopback interface reaches all its members or none, so what a cut-off
// access node would still hear from its groups it drops itself, as its deaf file tells it to.
class Cuts {
 public:
  Cuts(const cluster::Cluster& cluster, std::vector<std::uint32_t> box_ips)
      : cluster_(cluster), box_ips_(std::move(box_ips)) {}

  // `id` tells overlapping cuts apart.
  void cut(std::size_t id, cluster::NodeName target, const FaultSpec& fault);
  void heal(std::size_t id, cluster::NodeName target);

 private:
  struct Deafness {
    std::size_t id;
    cluster::NodeName node;
  };

  std::vector<std::string> hosts_of(Role role) const;
  std::vector<std::string> multicast_ways() const;
  void write_deaf_file(cluster::NodeName node) const;

  const cluster::Cluster& cluster_;
  std::vector<std::uint32_t> box_ips_;
  std::vector<Deafness> deaf_;
};

}  // namespace kvod::lab
