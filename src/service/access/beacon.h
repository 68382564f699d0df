#pragma once

#include "base/core/directory.h"
#include "protocol/wire/network.h"
#include "service/access/lost_peers.h"
#include "service/capacity/governor.h"

namespace kvod::access {

// Decides whether the node is fit to serve, and tells the neighborhood.
class Beacon {
 public:
  static constexpr Duration kPeriod = capacity::Governor::kBeat;

  // It does not serve for its first `warm_up`.
  Beacon(AccessId node, const Directory& directory, const LostPeers& lost, wire::Network& network,
         Duration warm_up)
      : node_(node), directory_(directory), lost_(lost), network_(network), warm_up_(warm_up) {}

  // `retired`: it has drained.
  void announce(Time now, std::size_t servers_up, bool retired, const capacity::Governor& governor);
  // Back to starting, as after a pause.
  void restart() {
    reached_at_ = kNever;
    serving_ = false;
  }

  bool serving() const { return serving_; }
  bool is_warm(Time now) const { return now >= warm_at_; }

 private:
  AccessId node_;
  const Directory& directory_;
  const LostPeers& lost_;
  wire::Network& network_;
  Duration warm_up_;
  Time warm_at_ = kNever;
  Time reached_at_ = kNever;  // when it first had a server
  bool serving_ = false;
};

}  // namespace kvod::access
