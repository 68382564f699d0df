#pragma once

#include <nlohmann/json_fwd.hpp>

#include "operate/cluster/cluster.h"
#include "service/store/store_config.h"

namespace kvod::gateway::web {

// All that the console shows: the cluster's survey, with each node's view of `title` in `views`.
// Blocks for as long as the slowest node takes.
nlohmann::json console_figures(cluster::Cluster cluster, const store::StoreConfig& store,
                               const std::string& title);

}  // namespace kvod::gateway::web
