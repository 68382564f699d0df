#pragma once

#include "service/store/etcd/requests.h"
#include "service/store/household.h"

namespace kvod::store {

// The operations that change a subscriber's household, and keep the stop list in step with it.
std::vector<Json> write_household(SubscriberId subscriber, const Household& before,
                                  const Household& after);

}  // namespace kvod::store
