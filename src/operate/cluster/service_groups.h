#pragma once

#include "base/config/table.h"
#include "operate/cluster/cluster.h"

// The [[service_group]] entries of a cluster file.
namespace kvod::cluster {

// Throws UsageError, naming the key.
std::vector<ServiceGroup> read_service_groups(std::vector<config::Table> tables,
                                              const std::vector<Node>& access_nodes);
toml::array write_service_groups(const std::vector<ServiceGroup>& groups);

}  // namespace kvod::cluster
