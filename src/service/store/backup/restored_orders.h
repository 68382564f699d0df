#pragma once

#include <filesystem>
#include <set>

#include "service/store/etcd/client.h"
#include "service/store/orders.h"

namespace kvod::store {

// Merges a backup's orders with those that nodes have given back. Returns the subscribers who have
// been forgotten since the backup was made.
std::set<SubscriberId> restore_orders(Client& client, const std::filesystem::path& file);

// What is left of a backup's value without what it holds of those subscribers.
std::string without(const std::set<SubscriberId>& forgotten, const std::string& key,
                    const std::string& value);

}  // namespace kvod::store
