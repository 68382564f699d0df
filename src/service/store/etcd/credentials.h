#pragma once

#include "base/tls/credentials.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Each group has its own. So whatever an address in a cluster file leads to, no guard, etcd or
// client ever takes a member of one group for a member of another.
tls::Credentials credentials_of(const StoreConfig& config);

}  // namespace kvod::store
