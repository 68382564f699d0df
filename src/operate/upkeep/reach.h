#pragma once

#include <string>
#include <vector>

#include "base/core/ids.h"
#include "operate/cluster/cluster.h"

namespace kvod::upkeep {

// How far an order that is in the store has spread.
struct Reach {
  std::vector<std::string> unreached;  // nodes that have not said that they know of it
  bool holds = false;
};

// Waits a few seconds for every access node to hear of the block. A box whose node is cut from the
// store asks a peer, so one node of each hub is enough. Nodes that are all stopped hear of it when
// they start.
Reach await_block(const cluster::Cluster& cluster, SubscriberId subscriber);

// The same for a title's protection. A node that has not heard of it is told by the server
// that registers a newcomer, so it holds if every access node has heard, or every server.
Reach await_protection(const cluster::Cluster& cluster, TitleId title);

}  // namespace kvod::upkeep
