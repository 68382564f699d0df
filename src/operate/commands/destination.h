#pragma once

#include <csignal>

#include "film/ingest/ingest.h"
#include "operate/cluster/credentials.h"

namespace kvod::commands {

// A server that hangs up in mid-transfer must be an error, and not the end of the process.
inline ingest::Destination connect_to(const cluster::Cluster& cluster) {
  std::signal(SIGPIPE, SIG_IGN);
  return {cluster::store_config(cluster), cluster::load_keys(cluster),
          cluster.all(cluster::Role::kServer).size(), cluster.time_zone};
}

}  // namespace kvod::commands
