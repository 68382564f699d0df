#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <map>
#include <memory>
#include <mutex>

#include "client/gateway/hls/exchange.h"
#include "client/gateway/pass.h"

namespace kvod::gateway {
class Channel;
class Library;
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

    std::optional<Title> find_title(const Library& library) const;
  };

  explicit Sessions(Cache& cache) : cache_(cache) {}

  const Cache& cache() const { return cache_; }
  // False if that viewing is not under way here. News of its viewer then takes it up again.
  bool hear(const Pass& pass, const PageReport& report, const Services& services);
  bool is_under_way(const Pass& pass) const;
  // Whether the viewing's requests belong at this gateway. A pass with no grant stands for any
  // viewing of its screen.
  bool holds(const Pass& pass) const;
  void give_up(const Pass& pass);  // a peer is taking the viewing over
  // Of the viewings that the token's screen has here.
  std::vector<Pass> passes_of(const auth::Token& token) const;
  // Begins the viewing if it is not under way. The token must have been checked.
  void ask(const Order& order, Request request, const std::shared_ptr<Channel>& channel,
           const Services& services);

 private:
  class Session;

  std::shared_ptr<Session> find(const Pass& pass) const;
  std::vector<std::shared_ptr<Session>> of_screen(ScreenId screen) const;
  std::shared_ptr<Session> find_or_begin(const Order& order, const Services& services);

  Cache& cache_;
  mutable std::mutex mutex_;
  std::map<Pass::Name, std::weak_ptr<Session>> sessions_;
};

}  // namespace kvod::gateway::hls
