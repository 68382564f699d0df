#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "operate/cluster/cluster.h"

namespace kvod::upkeep {

// Throws Error if there is no such title, or no node has flash to pin it on.
void set_pinned(const cluster::Cluster& cluster, const std::string& name, bool pinned);

// The titles that are pinned, on some node's flash or due to be, in order of rank.
nlohmann::json flash_titles(const cluster::Cluster& cluster);
std::string flash_text(const nlohmann::json& titles);

}  // namespace kvod::upkeep
