#pragma once

#include "operate/cluster/cluster.h"

// The back office's node.
namespace kvod::api {

// Serves until SIGINT or SIGTERM.
void run(const cluster::Cluster& cluster, std::uint32_t id);

}  // namespace kvod::api
