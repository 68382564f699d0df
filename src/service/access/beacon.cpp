#include "service/access/beacon.h"

#include "protocol/wire/message.h"
#include "protocol/wire/session.pb.h"

namespace kvod::access {
namespace {

// How long the other servers' links may take after the first. Any that is still down has failed.
constexpr Duration kSettle = std::chrono::milliseconds(300);

// A node throws away a backlog of boxes' messages that lasts 100 ms, its own viewers' among them.
// So guests who would make one are asked to come no faster than it answers them.
Duration time_to_land(std::size_t guests) {
  using namespace std::chrono_literals;
  constexpr Duration kEachGuest = 90us;
  constexpr Duration kHarmless = 50ms;
  constexpr Duration kLongest = 450ms;  // a box has over a second of film left
  const Duration time = kEachGuest * static_cast<std::int64_t>(guests);
  return time < kHarmless ? Duration{} : std::min(time, kLongest);
}

}  // namespace

void Beacon::announce(Time now, std::size_t servers_up, bool retired, ShortOfTime short_of_time,
                      std::size_t sessions) {
  const std::size_t servers = directory_.servers.size();
  warm_at_ = std::min(warm_at_, now + warm_up_);
  // Losing the only server says nothing against this node, and no other would do better.
  if (retired || (servers_up == 0 && servers != 1)) {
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
  beacon.set_busy(short_of_time != ShortOfTime::kNobody);
  beacon.set_peers_busy(short_of_time == ShortOfTime::kItsPeersToo);
  for (const AccessId peer : lost_.list(now)) {
    const auto entry = directory_.access_nodes.find(peer);
    const bool in_hub =
        entry != directory_.access_nodes.end() && entry->second.hub == self->second.hub;
    if (in_hub) beacon.add_lost(raw(peer));
  }
  if (!beacon.lost().empty()) {
    // The peer is taken to have had as many boxes as this node, and to have dealt them out evenly.
    const std::size_t survivors = std::max<std::size_t>(2, directory_.hub_of(node_).size()) - 1;
    beacon.set_landing_ms(time_to_land(sessions / survivors) / std::chrono::milliseconds(1));
  }
  network_.send(self->second.beacon, wire::framed(wire::Kind::kBeacon, beacon));
}

}  // namespace kvod::access
