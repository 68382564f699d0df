#pragma once

#include "operate/cluster/cluster.h"
#include "operate/daemon/harness.h"

namespace kvod::lab {

// What a cluster file's [emulation] table adds to a node: a link, the faults that its files name,
// and a record of each second for whoever checks the run. Empty if there is no such table.
daemon::MakeHarness harness_for(const cluster::Cluster& cluster, cluster::NodeName name);

}  // namespace kvod::lab
