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
  struct Name {
    std::string token;
    std::uint64_t serial = 0;  // of its pass

    auto operator<=>(const Name&) const = default;
  };

  // What a URL says of its viewing. All but the master playlist's have a folder: the token, a dot,
  // and the pass.
  struct Order {
    Name name;
    auth::Token token;
    std::string title;  // counts only until there is a pass
    std::optional<Pass> pass;
  };

  explicit Sessions(Cache& cache) : cache_(cache) {}

  const Cache& cache() const { return cache_; }
  bool contains(const Name& name) const;
  // For a player that can say where it is, that it is still there, and that it has gone.
  void note_place(const Name& name, Seconds place);
  void note_heartbeat(const Name& name);
  void leave(const Name& name, std::optional<Seconds> place);
  // Begins the viewing if it is not under way. The token must have been checked.
  void ask(const Order& order, Request request, const std::shared_ptr<Channel>& channel,
           const Services& services);

 private:
  class Session;

  std::shared_ptr<Session> find(const Name& name) const;

  Cache& cache_;
  mutable std::mutex mutex_;
  std::map<Name, std::weak_ptr<Session>> sessions_;
};

}  // namespace kvod::gateway::hls
