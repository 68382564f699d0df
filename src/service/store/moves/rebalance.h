#pragma once

#include <functional>
#include <stop_token>

#include "service/store/moves/dealing.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Deals the slices evenly to the groups for viewers, while they are written, and returns the deeds
// then. It waits for a mover that is at work. Throws Error if a group does not answer.
Deeds rebalance(const StoreConfig& config, const std::function<void(const Transfer&)>& moved = {});

// A member's part, until `stop`: it gives new groups their deeds, deals out a store that is still
// empty, and clears up after a mover that was killed or a group that was lost.
void run_settling(const StoreConfig& config, std::size_t member, const std::stop_token& stop);

}  // namespace kvod::store
