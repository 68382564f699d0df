#pragma once

#include <string>

#include "client/gateway/services.h"

namespace kvod::gateway::web {

// In Prometheus's text format.
std::string metrics(const Services& services);

}  // namespace kvod::gateway::web
