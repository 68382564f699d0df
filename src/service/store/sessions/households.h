#pragma once

#include "service/store/etcd/requests.h"
#include "service/store/household.h"

namespace kvod::store {

// What is written to change a subscriber's household, and keep the stop list in step with it. An
// empty value erases its key.
std::vector<Entry> household_entries(SubscriberId subscriber, const Household& before,
                                     const Household& after);
// The same, as operations.
std::vector<Json> write_household(SubscriberId subscriber, const Household& before,
                                  const Household& after);

}  // namespace kvod::store
