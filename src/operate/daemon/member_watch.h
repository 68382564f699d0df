#pragma once

#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "service/store/store_config.h"

namespace kvod::daemon {

// The store's members export no metrics, and a dead one could not. So servers ask them as `kvod
// status` does, now and then, from a thread of their own.
class MemberWatch {
 public:
  explicit MemberWatch(const store::StoreConfig& config);

  // By the member's name: whether it has a fault. None has until they have been asked.
  std::map<std::string, bool> faulty() const;

 private:
  void keep_asking(const std::stop_token& stop, store::StoreConfig config);

  mutable std::mutex mutex_;
  std::vector<bool> faulty_;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace kvod::daemon
