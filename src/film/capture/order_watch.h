#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "service/store/store_config.h"

namespace kvod::capture {

// Tells a recorder which orders are worth reading again. A watch is one member's word, so it gives
// only ids, and asks for a reading of all now and then.
class OrderWatch {
 public:
  struct News {
    bool concerns_all = false;
    std::set<std::uint64_t> changed;
  };

  explicit OrderWatch(const store::StoreConfig& config);

  // The same news comes again, unless `read` returns.
  void deliver(const std::function<void(const News&)>& read);

 private:
  void run(const store::StoreConfig& config, const std::stop_token& stop);
  void add(News news);

  Time read_all_at_{};  // only for `deliver`
  std::mutex mutex_;    // guards the next
  News news_;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace kvod::capture
