#pragma once

#include <functional>

#include "operate/cluster/local.h"

namespace kvod::upkeep {

// What a new local cluster is to be. An existing one must agree with whatever is set here.
struct LocalWishes {
  std::optional<std::uint32_t> servers;
  std::optional<std::uint32_t> access_nodes;
  std::optional<std::uint32_t> recorders;
  std::optional<std::uint32_t> api_nodes;
  std::optional<std::uint32_t> generated_titles;
  std::optional<double> bitrate_kbps;
  std::optional<double> max_bitrate_kbps;
};

// Runs the cluster in `folder` on loopback, making it first if need be, until SIGINT or SIGTERM.
// Calls `ready` once it is healthy, and from then on starts again any node that exits.
void supervise(const std::filesystem::path& folder, const LocalWishes& wishes,
               const std::function<void(const cluster::Cluster&)>& ready);

}  // namespace kvod::upkeep
