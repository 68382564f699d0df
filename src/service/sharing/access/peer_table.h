#pragma once

#include <map>
#include <optional>

#include "base/core/random.h"
#include "service/sharing/access/peer_page.h"

namespace kvod::sharing {

// All that a node has heard of its peers' room, with a page for each pool that they share.
class PeerTable {
 public:
  using HubPage = PeerPage<Occupancy>;
  using GroupPage = PeerPage<ServiceGroupShare>;

  HubPage& hub() { return hub_; }
  const HubPage& hub() const { return hub_; }
  GroupPage& group(ServiceGroupId id) { return groups_[id]; }  // it stays where it is

  // A peer that has restarted says nothing of the groups in which it has no viewers yet.
  void hear(const Occupancy& peer, Time now) {
    if (hub_.note_life(peer.node, peer.life)) {
      for (auto& [id, page] : groups_) page.note_life(peer.node, peer.life);
    }
    hub_.hear(peer.node, peer.life, peer, now);
  }

  // The node has reached a server, through which its peers can be heard.
  void listen(Time now) { listens_since_ = std::min(listens_since_, now); }
  Time listens_since() const { return listens_since_; }
  // Tells this run of the node from its others. No two reach a server in the same nanosecond.
  std::uint32_t life() const {
    return static_cast<std::uint32_t>(mix(listens_since_.time_since_epoch().count()));
  }

  // Applies `change` to the node's own count in the hub, and in that service group if there is one.
  template <typename Change>
  void count_own(std::optional<ServiceGroupId> service_group, const Change& change) {
    change(hub_.own());
    if (service_group) change(group(*service_group).own());
  }

 private:
  HubPage hub_;
  std::map<ServiceGroupId, GroupPage> groups_;
  Time listens_since_ = kNever;
};

}  // namespace kvod::sharing
