#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/core/address.h"

namespace kvod::gateway {

struct Services;

// Whether some access node would take a gateway's next player. It asks for itself, because a
// gateway that a balancer has left has no players to learn from. See journal/one-listener.md.
class HubWatch {
 public:
  using Ask = std::function<bool(Address)>;  // it may block, and is called from many threads

  // Asks the node that last would, and only then all the others, at once.
  void look(const std::vector<Address>& nodes, const Ask& would_serve);
  bool hub_serves() const { return hub_serves_; }  // from any thread; false before the first look

 private:
  std::optional<Address> witness_;
  std::atomic<bool> hub_serves_ = false;
};

// Keeps `watch` up to date until `stop`. A node would serve if it answers by the boxes' own path,
// and does not call itself unhealthy.
void watch_hub(const std::stop_token& stop, HubWatch& watch, const Services& services);

}  // namespace kvod::gateway
