#pragma once

#include <stop_token>

#include "service/store/member/log_copy.h"
#include "service/store/store_config.h"

// What the two members that run must do for member `self`, whose etcd must be stopped, to return.
// Both calls throw Unanswered if they cannot just now. `patience` is for a member to say how it is.
namespace kvod::store {

// Has them make it a member at its address, if it has moved, and then commit a write. A quorum
// without `self` is both others, so a log that reaches that write has all that `self` ever
// acknowledged. Returns the leader, and how far its log then reached.
Source pass_barrier(const StoreConfig& config, std::size_t self, Duration patience,
                    const std::stop_token& stop);

// A leader remembers how far this member's log reached, and never goes back on that. A new one
// asks.
void swap_leader(const StoreConfig& config, std::size_t self, Duration patience,
                 const std::stop_token& stop);

}  // namespace kvod::store
