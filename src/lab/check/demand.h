#pragma once

#include "lab/check/evidence.h"

// What viewers could fairly claim of a cluster, from where they were and what they did.
namespace kvod::lab {

// A session's claim on its hub, if it shared nothing. It outlasts a session whose box `may_return`.
Stay stay_of(Seconds from, Seconds until, int node, Rate rate, bool hears_groups, bool may_return);

// Claims that allow for those who sit together.
struct SharedDemand {
  std::vector<Stay> on_plant;  // a crowd takes a stream at each node of its hub, and repair
  std::vector<Stay> paused;    // on the servers, each at its share of what it played on
};
SharedDemand shared_demand(const std::vector<Stint>& stints, const ClusterSpec& cluster);

// The most servers whose loss at once the cluster must keep room for.
int servers_lost_at_once(const ClusterSpec& cluster);

int size_of_hub(const ClusterSpec& cluster, int hub);

}  // namespace kvod::lab
