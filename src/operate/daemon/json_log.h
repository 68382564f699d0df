#pragma once

#include <string>

namespace kvod::daemon {

// From now on spdlog writes one JSON object a line through os::log, which never holds the node up.
void log_as_json(const std::string& node);

}  // namespace kvod::daemon
