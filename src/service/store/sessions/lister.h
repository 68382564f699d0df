#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "service/store/session_store.h"
#include "service/store/store_config.h"

namespace kvod::store {

class Dispatcher;

// Reads positions from one group of the store, on a thread of its own, so that menus never hold up
// a save. Use and destroy it on the thread that `post` runs tasks on.
class Lister {
 public:
  using Done = std::function<void(Time, const std::vector<Position>&)>;
  using Ask = std::function<void(SubscriberId, Done)>;

  // A question that met a move of subscribers is posted to `ask_again`.
  Lister(const StoreConfig& config, Dispatcher& dispatcher, Post post, Ask ask_again);

  void list(SubscriberId subscriber, Done done);

 private:
  void run(const StoreConfig& config, const std::stop_token& stop);
  void give_back(SubscriberId subscriber, Done done);

  Dispatcher& dispatcher_;
  Post post_;
  Ask ask_again_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  std::map<SubscriberId, Done> waiting_;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

}  // namespace kvod::store
