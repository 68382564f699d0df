#pragma once

#include <cstdint>
#include <functional>

#include "real_store.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {

// The so-manieth position of a store with that many subscribers.
Entry made_up_position(std::uint64_t index, std::uint64_t subscribers);

// Starts the store on a database that is written for it, in seconds. Sending 25 million keys
// through etcd would take half an hour.
void start_with(RealStore& store, std::uint64_t keys,
                const std::function<Entry(std::uint64_t index)>& entry_at);

}  // namespace kvod::store
