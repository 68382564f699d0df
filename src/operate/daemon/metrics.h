#pragma once

#include <string>

#include "operate/daemon/service.h"

namespace kvod::daemon {

// A node's status in Prometheus's text format. No label names a viewer, a title or a stream, so the
// number of series does not grow with the audience.
std::string to_prometheus(Json status);

}  // namespace kvod::daemon
