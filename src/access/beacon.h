#pragma once

#include "core/directory.h"
#include "wire/network.h"

namespace kvod::access {

// Decides whether the node is fit to serve, and tells the neighborhood.
class Beacon {
 public:
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);

  Beacon(AccessId node, const Directory& directory, wire::Network& network)
      : node_(node), directory_(directory), network_(network) {}

  // `retired`: it has drained.
  void announce(Time now, std::size_t servers_up, bool retired);
  // Back to starting, as after a pause.
  void restart() { reached_at_ = serving_since_ = kNever; }

  bool serving() const { return serving_since_ != kNever; }

 private:
  AccessId node_;
  const Directory& directory_;
  wire::Network& network_;
  Time reached_at_ = kNever;  // when it first had a server
  Time serving_since_ = kNever;
};

}  // namespace kvod::access
