#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <map>
#include <memory>
#include <mutex>

#include "client/gateway/hls/exchange.h"
#include "client/gateway/pass.h"

namespace kvod::gateway {
class Channel;
struct Services;
}  // namespace kvod::gateway

namespace kvod::gateway::hls {

// The viewings that are under way, each with its box and on a strand of its own. A viewing's URLs
// hold all that is needed to begin it again, so a player outlives both its viewing and the gateway.
// Safe to use from any thread; it outlives the threads that it is given.
class Sessions {
 public:
  // What a URL says of its viewing. The master playlist's has a token and a title. The others have
  // a folder, which is the viewing's pass.
  struct Order {
    Pass pass;  // with no grant for a new viewing
    std::string title;
  };

  explicit Sessions(Cache& cache) : cache_(cache) {}

  const Cache& cache() const { return cache_; }
  bool hear(const Pass& pass,
            const PageReport&
                report);  // false if it has no session here now  // if that viewing is under way
  // Begins the viewing if it is not under way. The token must have been checked.
  void ask(const Order& order, Request request, const std::shared_ptr<Channel>& channel,
           const Services& services);

 private:
  class Session;

  Cache& cache_;
  mutable std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Session>> sessions_;  // by the grant in their URLs
};

}  // namespace kvod::gateway::hls
