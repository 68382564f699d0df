#pragma once

#include <memory>
#include <mutex>

#include "base/core/trouble.h"
#include "client/gateway/library.h"
#include "client/gateway/rack.h"
#include "protocol/auth/token.h"
#include "service/store/store_config.h"

namespace kvod::gateway {

// Keeps the library and the rack as the store has them. Make, use and destroy it on the thread that
// `post` runs tasks on; only `troubles` and `date` are for any thread.
class StoreWatch {
 public:
  StoreWatch(const cluster::Node& node, store::Post post, Library& library, Rack& rack);
  ~StoreWatch();

  // Begins, or begins again with other credentials.
  void connect(const store::StoreConfig& config);
  // Anybody may read them, so they name no address or path.
  Troubles troubles() const;
  // The store's, as last heard and counted on. Until then it is this machine's.
  auth::WallTime date(Time now) const;

 private:
  struct Followers;

  const cluster::Node& node_;
  store::Post post_;
  Library& library_;
  Rack& rack_;
  mutable std::mutex mutex_;
  std::unique_ptr<Followers> followers_;
  mutable std::optional<Duration> date_offset_;  // from the steady clock; it outlasts the followers
};

}  // namespace kvod::gateway
