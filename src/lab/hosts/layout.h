#pragma once

#include <filesystem>
#include <vector>

#include "lab/scenario/scenario.h"
#include "operate/cluster/cluster.h"

namespace kvod::lab {

// The addresses that each role's nodes are dealt to, in turn. One machine may take several nodes.
struct Machines {
  std::vector<std::uint32_t> store;
  std::vector<std::uint32_t> servers;
  std::vector<std::uint32_t> access;
  std::vector<std::uint32_t> relays;  // one relay each; none if the network has multicast
};

// A TOML file of those four lists, of host names or addresses. Throws UsageError.
Machines read_machines(const std::filesystem::path& file);

// The cluster that a scenario asks for, with its files in `folder` and its nodes' in
// `folder`/disks.
cluster::Cluster lay_out(const Scenario& scenario, const Machines& machines,
                         const std::filesystem::path& folder);

// Scenarios and cluster files name nodes alike, but know different roles.
cluster::Role cluster_role(Role role);
cluster::NodeName cluster_name(NodeName name);
// A scenario's store:N is a machine, with the Nth member of every group.
NodeName lab_name(cluster::NodeName name);
std::vector<cluster::NodeName> processes_of(const cluster::Cluster& cluster, NodeName name);

}  // namespace kvod::lab
