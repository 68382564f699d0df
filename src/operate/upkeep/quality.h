#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

// How viewers fare in each hub and service group, summed over the access nodes that answered.
namespace kvod::upkeep {

// {hubs, service_groups}, from the nodes' statuses.
nlohmann::json quality_of(const std::vector<nlohmann::json>& nodes);
// A line for each hub, and under it one for each of its service groups.
std::string quality_text(const nlohmann::json& quality);

}  // namespace kvod::upkeep
