#pragma once

#include <string>
#include <vector>

#include "base/core/ids.h"
#include "operate/cluster/cluster.h"

namespace kvod::upkeep {

// How far a block that is in the store has spread.
struct BlockReach {
  std::vector<std::string> unreached;  // access nodes that have not said that they know of it
  // A box whose node is cut from the store asks a peer, so one node of each hub is enough. Nodes
  // that are all stopped hear of it when they start.
  bool holds = false;
};

// Waits a few seconds for every access node to hear of the block.
BlockReach await_block(const cluster::Cluster& cluster, SubscriberId subscriber);

}  // namespace kvod::upkeep
