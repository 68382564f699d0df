#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/core/address.h"
#include "base/core/bytes.h"
#include "service/sharing/streams.h"

namespace kvod::transport {

// A box's line carries 8 streams over any 100 ms. The rest is for jitter on the way.
inline constexpr Duration kLineWindow = std::chrono::milliseconds(105);

// An access node on the core, or a viewer's box on the plant.
using ReceiverId = std::uint32_t;

// What a Sender must know about the network that it sends into.
struct Hop {
  enum class Kind : std::uint8_t { kCore, kPlant };

  Kind kind = Kind::kCore;
  double streams = 0;  // the budget
  double bitrate_kbps = 0;
  GroupRange groups;

  // Boxes, unlike nodes, have thin and lossy lines and are not trusted.
  bool to_boxes() const { return kind == Kind::kPlant; }
  double stream_bytes() const { return bytes_per_s(bitrate_kbps); }  // a second
  // In one window: 8 streams, and at least 1 Mbit/s.
  double line_bytes() const {
    return to_boxes() ? std::max(0.8 * stream_bytes(), 12'500.0) : sharing::kForever;
  }
  int line_windows(double wire_bytes) const {
    return std::max(1, static_cast<int>(std::ceil(wire_bytes / line_bytes())));
  }
  ReceiverId receiver_of(sharing::RiderId rider) const {
    return to_boxes() ? raw(sharing::viewer_of(rider)) : raw(sharing::node_of(rider));
  }
};

}  // namespace kvod::transport
