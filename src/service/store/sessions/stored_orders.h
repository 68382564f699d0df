#pragma once

#include <functional>

#include "service/store/etcd/client.h"
#include "service/store/orders.h"

namespace kvod::store {

Orders read_orders(Client& client, SubscriberId subscriber);

// Changes them only as they were read, so a copy of the request that comes late does nothing.
// `change` is called again if another has written meanwhile.
void change_orders(Client& client, SubscriberId subscriber,
                   const std::function<void(Orders&)>& change);

// Adds what a node or a backup knows. Returns what the store then has.
Orders merge_orders(Client& client, SubscriberId subscriber, const Orders& known);

void expire_orders(Client& client, Date now);

}  // namespace kvod::store
