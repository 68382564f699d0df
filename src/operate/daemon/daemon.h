#pragma once

#include "operate/cluster/cluster.h"
#include "operate/daemon/harness.h"

// Each runs one node of the cluster until SIGINT, SIGTERM or an operator's request to stop.
namespace kvod::daemon {

void run_store_member(const cluster::Cluster& cluster, std::uint32_t id);
void run_relay(const cluster::Cluster& cluster, std::uint32_t id);
void run_recorder(const cluster::Cluster& cluster, std::uint32_t id);
void run_server(const cluster::Cluster& cluster, std::uint32_t id, const MakeHarness& harness);
void run_access_node(const cluster::Cluster& cluster, std::uint32_t id, const MakeHarness& harness);

}  // namespace kvod::daemon
