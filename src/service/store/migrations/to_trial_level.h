#pragma once

#include <stop_token>

#include "service/store/store_config.h"

namespace kvod::store {

// Gives every viewing the field that the trial level adds.
void migrate_to_trial_level(const StoreConfig& config, const std::stop_token& stop);

}  // namespace kvod::store
