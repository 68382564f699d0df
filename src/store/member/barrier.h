#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>

#include "store/store_config.h"

namespace kvod::store {

// Makes it harmless that member `self`, whose etcd must be stopped, may have forgotten anything.
// Returns the store's cluster id, or nothing if the other two could not do their part just now.
std::optional<std::uint64_t> pass_barrier(const StoreConfig& config, std::size_t self,
                                          const std::stop_token& stop);

}  // namespace kvod::store
