#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <map>
#include <memory>
#include <mutex>

#include "client/gateway/hls/exchange.h"
#include "protocol/auth/token.h"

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
    std::string title;
    std::string folder;  // the token, a dot, and a random part

    auto operator<=>(const Name&) const = default;
  };

  explicit Sessions(Cache& cache) : cache_(cache) {}

  const Cache& cache() const { return cache_; }
  bool contains(const Name& name) const;
  // Begins the viewing if it is not under way. The token must have been checked.
  void ask(const Name& name, const auth::Token& token, Request request,
           const std::shared_ptr<Channel>& channel, const Services& services);

 private:
  class Session;

  Cache& cache_;
  mutable std::mutex mutex_;
  std::map<Name, std::weak_ptr<Session>> sessions_;
};

}  // namespace kvod::gateway::hls
