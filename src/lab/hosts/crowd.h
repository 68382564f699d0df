#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "operate/cluster/cluster.h"

namespace kvod::lab {

// Plays a scenario's audience against a cluster that is running already, showing its progress, and
// leaves the history in `out`. The cluster's own size, budgets and films take the place of the
// scenario's. False if SIGINT or SIGTERM ended it early.
bool play_crowd(const std::filesystem::path& scenario_file, std::vector<std::string> settings,
                const cluster::Cluster& cluster, const std::filesystem::path& out);

}  // namespace kvod::lab
