#pragma once

#include <algorithm>
#include <cstdint>

#include "base/core/address.h"
#include "base/core/bytes.h"
#include "protocol/transport/line_capacity.h"

namespace kvod::transport {

// An access node on the core, or a viewer's box on the plant.
using ReceiverId = std::uint32_t;

// What one box takes. A node is taken to have the defaults.
struct Appetite {
  Rate title = kOneStream;
  LineCapacity line;
  ServiceGroupId service_group{};
};

// What a Sender must know about the network that it sends into. Rates are of payload.
struct Hop {
  enum class Kind : std::uint8_t { kCore, kPlant };

  Kind kind = Kind::kCore;
  Rate streams;  // the budget
  double bitrate_kbps = 0;
  GroupRange groups;

  // Boxes, unlike nodes, have thin and lossy lines.
  bool to_boxes() const { return kind == Kind::kPlant; }
  // These three are in bytes a second.
  double stream_bytes() const { return bytes_per_s(bitrate_kbps); }
  double bytes_at(Rate rate) const { return to_streams(rate) * stream_bytes(); }
  // However thin a cluster's streams are, the usual line carries 1 Mbit/s.
  double line_bytes(Rate line) const {
    return std::max(bytes_at(line), line < sharing::kUsualLine ? 0 : bytes_per_s(1000));
  }
  ByteCount count_of(double bytes) const { return from_stream_seconds(bytes / stream_bytes()); }

  ReceiverId receiver_of(sharing::RiderId rider) const {
    return to_boxes() ? raw(sharing::viewer_of(rider)) : raw(sharing::node_of(rider));
  }
  // The rider whose flow carries what the receiver asks for by name. Any others follow it in order.
  sharing::RiderId first_rider_of(ReceiverId id) const {
    return to_boxes() ? sharing::rider_of(ViewerId{id}) : sharing::rider_of(AccessId{id});
  }
};

}  // namespace kvod::transport
