#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

namespace kvod::policy {

// How a node's stream budget is layered. Each limit counts all reservations, so the interaction
// pool is a floor within one budget and not a pool of its own.
struct Capacity {
  std::size_t whole = 0;          // all that may be reserved; the rest is for repair and bursts
  std::size_t unharmed = 0;       // leaves room for this node's share of a failed peer's load
  std::size_t for_newcomers = 0;  // leaves the interaction pool too

  static Capacity of_server(double streams, int servers) { return {streams, servers, 0.03}; }
  // Most controls reuse the viewer's own stream on the plant, so its pool can be smaller.
  static Capacity of_access_node(double streams, int nodes) { return {streams, nodes, 0.015}; }

 private:
  Capacity(double streams, int peers, double pool_share) {
    const double reservable = std::max(1.0, std::floor(streams * 0.985 - std::sqrt(streams) / 2));
    const double kept = peers > 1 ? std::floor(reservable * (peers - 1) / peers) : reservable;
    // Demand for controls is Poisson, so a small node needs a larger share for the same odds.
    const double pool = std::max(kept * pool_share, std::sqrt(kept) / 2);
    whole = static_cast<std::size_t>(reservable);
    unharmed = static_cast<std::size_t>(std::max(1.0, kept));
    for_newcomers = static_cast<std::size_t>(std::max(1.0, kept - pool));
  }
};

// Viewers who share a stream or have paused hold none of their own, until a storm or a failure
// scatters them. A large budget's pool absorbs that, but a small one must keep them room.
inline double room_for_scattering(double viewers, double reserved, double most) {
  return std::clamp(viewers - reserved, 0.0, most);
}

}  // namespace kvod::policy
