#include "client/gateway/current_keys.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "operate/cluster/credentials.h"

namespace kvod::gateway {

CurrentKeys::CurrentKeys(const cluster::Cluster& cluster)
    : CurrentKeys(cluster, cluster::load_keys(cluster), cluster::store_config(cluster)) {}

CurrentKeys::CurrentKeys(const cluster::Cluster& cluster, auth::Keys keys, store::StoreConfig store)
    : cluster_(cluster), keys_(keys), store_(std::move(store)) {}

auth::Keys CurrentKeys::get() const {
  const std::scoped_lock lock(mutex_);
  return keys_;
}

store::StoreConfig CurrentKeys::store_config() const {
  store::StoreConfig config = store_;
  config.secret = get().derive("store");
  return config;
}

bool CurrentKeys::reload() try {
  const auth::Keys read = cluster::load_keys(cluster_);
  warned_ = false;
  const std::scoped_lock lock(mutex_);
  return std::exchange(keys_, read) != read;
} catch (const std::exception& error) {
  if (!std::exchange(warned_, true)) spdlog::warn("keeping the last keys: {}", error.what());
  return false;
}

}  // namespace kvod::gateway
