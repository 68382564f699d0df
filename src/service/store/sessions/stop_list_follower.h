#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "base/core/trouble.h"
#include "service/store/etcd/client.h"
#include "service/store/format/values.h"
#include "service/store/slices/stop_merger.h"
#include "service/store/stop_list.h"

namespace kvod::store {

// Keeps a copy of the store's stop list, by a thread for each group. A group's part stays as it was
// while that is out of reach, and one that has lost orders is given them back. Use and destroy it
// on the thread that `post` runs tasks on.
class StopListFollower {
 public:
  // Where a node keeps the orders through a restart. It is used on a thread of the follower's.
  struct Memory {
    std::function<std::optional<Entries>()> read = [] { return std::nullopt; };
    std::function<void(Entries)> write = [](const Entries&) {};
  };

  // `heard` is called on the follower's threads, with each deed that a group has.
  StopListFollower(
      const StoreConfig& config, Post post, Memory memory,
      std::function<void(const StopList&)> changed = {},
      std::function<void(const Deed&)> heard = [](const Deed&) {});

  const StopList& get() const { return *list_; }
  Troubles troubles() const;  // of the groups other than 0

 private:
  struct Contact {
    bool is_fresh = false;
    Time lost_at = std::chrono::steady_clock::now();
    std::string failure;
    std::string name;  // see store_name.h; empty until it is reached
  };

  void run(std::uint32_t group, const std::stop_token& stop);
  void follow(Client& client, std::uint32_t group);
  void follow_new_groups();
  void recall();
  void give_back_lost_orders(Client& client, const std::string& name);
  std::int64_t read_all(Client& client, const std::string& name);
  void hear(std::uint32_t group, const std::vector<Entry>& changes);
  // These need the mutex.
  std::string last_source_of(int slice) const;
  bool note(const Entries& changes);  // returns whether there is any to remember
  Slices stale_slices() const;
  void publish(Entries changes);

  StoreConfig config_;
  Post post_;
  Memory memory_;
  std::function<void(const StopList&)> changed_;
  std::function<void(const Deed&)> heard_;
  std::shared_ptr<StopList> list_;  // tasks hold it weakly
  mutable std::mutex mutex_;
  Entries known_;  // the orders, and the names of the groups that they are from
  StopMerger merger_;
  bool has_read_ = false;
  std::map<std::uint32_t, Contact> contacts_;
  std::uint32_t stores_found_ = 0;
  Date store_made_{};
  std::vector<std::jthread> others_;  // only the first starts them
  std::jthread first_;                // last, so that it ends before the rest is destroyed
};

}  // namespace kvod::store
