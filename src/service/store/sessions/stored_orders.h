#pragma once

#include <functional>
#include <map>

#include "service/store/etcd/router.h"
#include "service/store/orders.h"

namespace kvod::store {

Orders read_orders(Client& client, SubscriberId subscriber);

// Changes them only as they were read, so a copy of the request that comes late does nothing.
// `change` is called again if another has written meanwhile.
void change_orders(Client& client, SubscriberId subscriber,
                   const std::function<void(Orders&)>& change);

// Adds what a node or a backup knows. Returns what the store then has.
Orders merge_orders(Client& client, SubscriberId subscriber, const Orders& known);

// The number under which a tombstone with that key lies.
SubscriberId hashed(SubscriberId subscriber, const Orders::Tombstone& tombstone);
std::map<SubscriberId, Orders::Tombstone> read_tombstones(Router& store);

// Replaces each order to forget that has had its week by a tombstone, in the client's group. The
// tombstone lies where a subscriber with its number would.
void expire_orders(Client& client, Router& store, Date now);

}  // namespace kvod::store
