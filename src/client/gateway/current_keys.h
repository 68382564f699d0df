#pragma once

#include <mutex>

#include "operate/cluster/cluster.h"
#include "protocol/auth/keys.h"
#include "service/store/store_config.h"

namespace kvod::gateway {

// The keys as the keys file last had them, for any thread to read. Other nodes restart to take new
// keys, but a gateway has no peer to hand its players to.
class CurrentKeys {
 public:
  // Throws Error if the file cannot be read.
  explicit CurrentKeys(const cluster::Cluster& cluster);
  CurrentKeys(const cluster::Cluster& cluster, auth::Keys keys, store::StoreConfig store);

  auth::Keys get() const;
  // Every user of the store shares what any of them has heard of its members' moves.
  store::StoreConfig store_config() const;
  // True if the keys have changed. A file that cannot be read, as while it is copied, changes none.
  bool reload();

 private:
  const cluster::Cluster& cluster_;
  mutable std::mutex mutex_;
  auth::Keys keys_;
  store::StoreConfig store_;
  bool warned_ = false;
};

}  // namespace kvod::gateway
