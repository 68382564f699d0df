#pragma once

#include <memory>
#include <thread>

#include "service/store/stop_list.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Keeps a copy of the store's stop list, which stays as it was while the store is out of reach. Use
// and destroy it on the thread that `post` runs tasks on.
class StopListFollower {
 public:
  StopListFollower(const StoreConfig& config, Post post);

  const StopList& get() const { return *list_; }

 private:
  void run(const StoreConfig& config, const std::stop_token& stop);
  void change(std::function<void(StopList&)> how);

  Post post_;
  std::shared_ptr<StopList> list_ = std::make_shared<StopList>();  // tasks hold it weakly
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

}  // namespace kvod::store
