#pragma once

#include <stop_token>

#include "base/core/level.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Converts the data of the level before `to`, which every group has reached. It may be repeated,
// and may run beside saves and beside itself. Throws Error if it has not finished.
void migrate(const StoreConfig& config, Level to, const std::stop_token& stop = {});

}  // namespace kvod::store
