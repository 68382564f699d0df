#pragma once

#include <nlohmann/json_fwd.hpp>

#include "gateway/services.h"

namespace kvod::gateway::web {

// All that the console shows: each node's status and, if `title` is named, its view of that title.
// Asks every node at once, and blocks for as long as the slowest takes.
nlohmann::json survey(const Services& services, const std::string& title);

}  // namespace kvod::gateway::web
