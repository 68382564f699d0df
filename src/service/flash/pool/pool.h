#pragma once

#include <mutex>
#include <thread>

#include "service/flash/popularity.h"
#include "service/store/store_config.h"

namespace kvod::flash {

// Adds one access node's viewings to the cluster's, and brings back the sum, from a thread of its
// own. All nodes hear it at the same instants of the wall clock, so that their fills share streams.
class Pool {
 public:
  // Called on that thread, every Stock::kFollowEvery, with the last sum that the store has given.
  using Heard = std::function<void(std::shared_ptr<const Popularity>)>;

  Pool(const store::StoreConfig& config, AccessId node, Heard heard);

  void add(const Viewings& viewings);  // does not block

 private:
  void run(const std::stop_token& stop, const store::StoreConfig& config, AccessId node,
           const Heard& heard);

  std::mutex mutex_;
  Viewings unpooled_;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace kvod::flash
