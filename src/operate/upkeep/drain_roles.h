#pragma once

#include "operate/upkeep/drain_steps.h"

// `drain` for the roles that stream no film to boxes. See journal/restarting-every-role.md.
namespace kvod::upkeep {

// A gateway or an API node fails its /health, so that balancers leave it, and finishes its work.
Json drain_front(const cluster::Cluster& cluster, const cluster::Node& node,
                 const DrainOptions& options);

// The peers of these do all the work already. So they return once that is shown, and the node is
// safe to stop just then.
Json drain_member(const cluster::Cluster& cluster, const cluster::Node& node,
                  const DrainOptions& options);
Json drain_recorder(const cluster::Cluster& cluster, const cluster::Node& node,
                    const DrainOptions& options);
Json drain_relay(const cluster::Cluster& cluster, const cluster::Node& node,
                 const DrainOptions& options);

}  // namespace kvod::upkeep
