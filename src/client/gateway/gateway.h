#pragma once

#include "operate/cluster/cluster.h"
#include "protocol/auth/keys.h"

namespace kvod::gateway {

// Serves RTSP and the web site at the node's two addresses, until SIGINT or SIGTERM.
void run(const cluster::Cluster& cluster, std::uint32_t id);

// Addresses for people, with credentials in them. The token is subscriber 0's, good for 30 days.
struct Links {
  std::string player;
  std::string console;
  std::string rtsp;  // these two have TITLE where the title's name goes
  std::string hls;
};
Links links(const cluster::Node& gateway, const auth::Keys& keys);

}  // namespace kvod::gateway
