#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>

#include "operate/api/exchange.h"
#include "operate/cluster/cluster.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/follower.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/etcd/client.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::api {

// The handlers' way to the store. Any thread may call it, and every call blocks.
class Backend {
 public:
  // For one thread at a time. They are used again, since a handshake takes longer than most calls.
  struct Clients {
    Clients(const store::StoreConfig& config, const store::AgreedClock& clock);

    store::Catalog catalog;
    store::Subscribers subscribers;
    store::Client plain;
  };

  explicit Backend(const cluster::Cluster& cluster);
  Backend(const Backend&) = delete;
  ~Backend();

  const cluster::Cluster& cluster() const { return cluster_; }
  const store::StoreConfig& store_config() const { return config_; }
  std::shared_ptr<Clients> borrow_clients();
  // By the members' clocks. The second throws a Problem until they have been heard.
  std::optional<store::Date> date_if_known() const;
  store::Date date() const;
  bool has_directory() const { return has_directory_; }

  // By its id, or an earlier one, as the store has it now. Throws a Problem if there is none.
  store::Film find_film(const std::string& id);
  // Returns what `look` makes of the whole catalog, which may be a moment old.
  template <typename Look>
  auto with_directory(const Look& look) {
    std::packaged_task task([&] {
      if (!has_directory_) throw Problem(Status::kUnavailable, "the catalog is still being read");
      return look(std::as_const(directory_));
    });
    auto result = task.get_future();
    boost::asio::post(own_thread_, std::move(task));
    return result.get();
  }

 private:
  store::Post poster();

  const cluster::Cluster& cluster_;
  store::StoreConfig config_;
  store::AgreedClock clock_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Clients>> idle_;
  std::atomic<bool> has_directory_ = false;
  Directory directory_;  // this and the rest belong to the thread
  boost::asio::thread_pool own_thread_{1};
  store::Follower follower_;
};

}  // namespace kvod::api
