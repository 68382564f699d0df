#pragma once

#include <mutex>
#include <thread>

#include "base/core/trouble.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Whether the store answers this machine, and is whole, tried every few seconds from a thread of
// its own. That its members answer the operator says nothing of a node that is cut off from them.
class Reachability {
 public:
  explicit Reachability(const StoreConfig& config);

  Troubles troubles() const;

 private:
  void keep_trying(const std::stop_token& stop, const StoreConfig& config);

  mutable std::mutex mutex_;
  Troubles troubles_;
  std::jthread thread_;
};

}  // namespace kvod::store
