#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "operate/cluster/cluster.h"

namespace kvod::upkeep {

struct DrainOptions {
  // Then stop the node, and wait until its supervisor has brought it back with all its links.
  bool restart = false;
  // Go ahead although a peer is unhealthy, there is none, or a film has no other copy.
  bool force = false;
  Seconds patience = 300;  // for each of those steps
};

// Has a node of any role hand all its work to its peers, and returns {node, drained_s, restarted}.
// Throws Error if that is unsafe or time runs out. A node with work is never stopped, but for a
// gateway by force.
nlohmann::json drain(const cluster::Cluster& cluster, cluster::NodeName name,
                     const DrainOptions& options);

// Every node, as a rolling restart takes them: role by role, and in each hub by hub.
std::vector<cluster::Node> order_of_restarts(const cluster::Cluster& cluster);
// Whether it is the only gateway and has players. They could only be cut off.
bool strands_players(const cluster::Cluster& cluster, const cluster::Node& node);

// As `drain`, for all of a site's servers and access nodes at once, if the site could be lost. It
// returns a list.
nlohmann::json drain_site(const cluster::Cluster& cluster, const std::string& site,
                          const DrainOptions& options);
// The same for a hub's access nodes, which join the hub `into` so that their boxes learn of it.
nlohmann::json drain_hub(const cluster::Cluster& cluster, const std::string& hub,
                         const std::string& into, const DrainOptions& options);
// The nodes that those two drain. They throw UsageError if there is none.
std::vector<cluster::Node> streaming_nodes_of_site(const cluster::Cluster& cluster,
                                                   const std::string& site);
std::vector<cluster::Node> nodes_of_hub(const cluster::Cluster& cluster, const std::string& hub);

// Has other servers copy all of a server's films, while it goes on serving them, and then drains
// it. `waiting` is told how many are still to go, whenever that changes. Patience is for each of
// them.
nlohmann::json remove_server(const cluster::Cluster& cluster, cluster::NodeName name,
                             const DrainOptions& options,
                             const std::function<void(std::size_t films)>& waiting);

// Undoes any of these for one node, at any stage, and returns {node} once the node is healthy.
nlohmann::json undrain(const cluster::Cluster& cluster, cluster::NodeName name, Seconds patience);

}  // namespace kvod::upkeep
