#pragma once

#include <string>
#include <vector>

#include "operate/cluster/cluster.h"

namespace kvod::upkeep {

enum class Verdict : std::uint8_t {
  kOk,
  kWarning,  // it will run, but not at its budgets
  kFailure,
};

struct Finding {
  std::string check;
  std::string subject;
  Verdict verdict = Verdict::kOk;
  std::string detail;  // what was seen, and what to do about it
};

// Checks this machine for the nodes that have their address on it, and listens for every access
// node's beacon. It changes no setting.
std::vector<Finding> diagnose(const cluster::Cluster& cluster);

// The parts of `diagnose`. The first is for the cluster that the package's user runs: it checks
// the paths against their sandbox, and a process of root's becomes their user for good.
std::vector<Finding> enter_units(const cluster::Cluster& cluster,
                                 const std::vector<cluster::Node>& local);
std::vector<Finding> check_machine(const cluster::Cluster& cluster,
                                   const std::vector<cluster::Node>& local);
Finding check_flash(const cluster::Cluster& cluster, const cluster::Node& node);
std::vector<Finding> check_network(const cluster::Cluster& cluster,
                                   const std::vector<cluster::Node>& local);

}  // namespace kvod::upkeep
