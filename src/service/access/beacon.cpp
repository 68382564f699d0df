#include "service/access/beacon.h"

#include "protocol/wire/message.h"
#include "protocol/wire/session.pb.h"

namespace kvod::access {
namespace {

// How long the other servers' links may take after the first. Any that is still down has failed.
constexpr Duration kSettle = std::chrono::milliseconds(300);

}  // namespace

void Beacon::announce(Time now, std::size_t servers_up, bool retired,
                      const capacity::Governor& governor) {
  const std::size_t servers = directory_.servers.size();
  warm_at_ = std::min(warm_at_, now + warm_up_);
  // Losing the only server says nothing against this node, and no other would do better.
  if (retired || governor.stands_aside(now) || (servers_up == 0 && servers != 1)) {
    restart();
  } else if (servers_up > 0 && !serving()) {
    reached_at_ = std::min(reached_at_, now);
    const Time settled_at = reached_at_ + (servers_up < servers ? kSettle : kPeriod);
    serving_ = now >= std::max(settled_at, warm_at_);
  }

  const auto self = directory_.access_nodes.find(node_);
  if (self == directory_.access_nodes.end()) return;
  wire::Beacon beacon;
  beacon.set_node(raw(node_));
  beacon.set_serving(serving());
  beacon.set_busy(governor.is_short_of_time());
  beacon.set_peers_busy(governor.peers_are_short_too());
  for (const AccessId peer : lost_.list(now)) {
    const auto entry = directory_.access_nodes.find(peer);
    const bool in_hub =
        entry != directory_.access_nodes.end() && entry->second.hub == self->second.hub;
    if (in_hub) beacon.add_lost(raw(peer));
  }
  network_.send(self->second.beacon, wire::framed(wire::Kind::kBeacon, beacon));
}

}  // namespace kvod::access
