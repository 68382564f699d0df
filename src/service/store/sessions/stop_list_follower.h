#pragma once

#include <memory>
#include <thread>

#include "service/store/etcd/client.h"
#include "service/store/format/values.h"
#include "service/store/stop_list.h"

namespace kvod::store {

// Keeps a copy of the store's stop list, which stays as it was while the store is out of reach. A
// store that has lost orders is given them back. Use and destroy it on the
// thread that `post` runs tasks on.
class StopListFollower {
 public:
  // Where a node keeps the orders through a restart. It is used on a thread of the follower's.
  struct Memory {
    std::function<std::optional<Entries>()> read = [] { return std::nullopt; };
    std::function<void(Entries)> write = [](const Entries&) {};
  };

  StopListFollower(const StoreConfig& config, Post post, Memory memory,
                   std::function<void(const StopList&)> changed = {});

  const StopList& get() const { return *list_; }

 private:
  void run(const StoreConfig& config, const std::stop_token& stop);
  void recall();
  void give_back_lost_orders(Client& client);
  std::int64_t read_all(Client& client);
  bool note(const Entry& entry);  // returns whether it is one to remember
  void replace_list(const std::vector<Entry>& entries, bool stale);
  void change(std::function<void(StopList&)> how);

  Post post_;
  Memory memory_;
  std::function<void(const StopList&)> changed_;
  Entries known_;                   // the orders, and the name of the store that they are from
  std::shared_ptr<StopList> list_;  // tasks hold it weakly
  std::uint32_t stores_found_ = 0;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

}  // namespace kvod::store
