#pragma once

#include "operate/cluster/cluster.h"
#include "protocol/auth/keys.h"
#include "service/store/store_config.h"

namespace kvod::cluster {

// Writes new keys unless the cluster has some. True if it did.
bool make_keys(const Cluster& cluster);
// Puts these in the file at one stroke, durably. It keeps its owner, its mode and its comments.
void replace_keys(const Cluster& cluster, const auth::Keys& keys);
// Throws Error if there are none, or this user may not read them.
auth::Keys load_keys(const Cluster& cluster);
store::StoreConfig store_config(const Cluster& cluster);
// For a node, whose connections come from its own address.
store::StoreConfig store_config(const Cluster& cluster, const Node& self);
// The number by which a store member's own group knows it: 0, 1 or 2, in the order of their ids.
std::size_t place_in_group(const Cluster& cluster, const Node& member);

}  // namespace kvod::cluster
