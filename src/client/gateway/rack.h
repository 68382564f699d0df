#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "client/gateway/incidents.h"
#include "operate/cluster/cluster.h"

namespace kvod::gateway {

class Bay;

// The gateway's set-top boxes, one for each player, spread over threads by subscriber. Those
// threads never wait for a player, so no player can disturb another's box.
class Rack {
 public:
  static constexpr std::size_t kMaxBoxes = 500;
  static constexpr std::size_t kMaxPlayersPerSubscriber = 8;

  Rack(const cluster::Cluster& cluster, std::size_t threads, Incidents& incidents);
  ~Rack();

  // Closes every box, and returns once their last saves are in.
  void shut_down();

 private:
  friend class Bay;
  friend class Tuner;

  Bay& bay_of(SubscriberId subscriber);
  bool has_room() const;

  const cluster::Cluster& cluster_;
  Incidents& incidents_;
  std::atomic<std::size_t> boxes_ = 0;
  std::vector<std::unique_ptr<Bay>> bays_;
};

}  // namespace kvod::gateway
