#pragma once

#include <span>

#include "base/core/timeline.h"
#include "film/guide/channel.pb.h"

namespace kvod::guide {

// A sentence if some guides run out within a day, and one if the servers' disks will.
std::vector<std::string> warnings_about(std::span<const Channel> channels, double free_bytes,
                                        Date now);

}  // namespace kvod::guide
