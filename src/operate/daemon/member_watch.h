#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "service/store/store_config.h"

namespace kvod::daemon {

// The store's members export no metrics, and a dead one could not. So servers ask them as `kvod
// status` does, now and then, from a thread of their own.
class MemberWatch {
 public:
  explicit MemberWatch(const store::StoreConfig& config);

  // Off duty it asks nobody, and reports on nobody.
  void set_on_duty(bool on_duty) { on_duty_ = on_duty; }

  // By the member's name: whether it has a fault. None has until they have been asked.
  std::map<std::string, bool> faulty() const;

 private:
  void keep_asking(const std::stop_token& stop, const store::StoreConfig& config);

  std::atomic<bool> on_duty_ = true;
  mutable std::mutex mutex_;
  std::map<std::string, bool> faulty_;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace kvod::daemon
