#pragma once

#include <stop_token>

#include "service/store/etcd/client.h"

// The store of any release up to 5.0.0, which had no level. See
// journal/old-data-is-converted-once.md.
namespace kvod::store {

// The catalog comes first, and then each group's subscribers, who are served meanwhile.
void migrate_to_first_level(const StoreConfig& config, const std::stop_token& stop);

// Whoever reads the catalog as a whole, or takes a missing film for none, calls this first. Throws
// Error if the catalog is still in an old form after some seconds.
void await_migrated_catalog(Client& first_group);

}  // namespace kvod::store
