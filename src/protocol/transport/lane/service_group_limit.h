#pragma once

#include <memory>

#include "protocol/transport/lane/shared_spare.h"
#include "protocol/wire/packet.h"

namespace kvod::transport {

// What the lanes may send to the boxes of one service group, beside their own leases. The node's
// spare capacity is no guide, since the group's link may be a small part of the node's.
struct ServiceGroupLimit {
  explicit ServiceGroupLimit(const Hop& hop) : spare(std::make_shared<SharedSpare>(hop)) {}

  // Boxes' trains meet at random in the group's queue, which holds 10 ms or 256 KB. With room for
  // this many of them, a full group's queue overflows for about one train in 10,000.
  static std::size_t longest_train_for(double budget_bytes_per_s) {
    constexpr double kTrainsInQueue = 16;
    const double queue = std::max(0.01 * budget_bytes_per_s, 256 * 1024 * wire::kPayloadShare);
    return static_cast<std::size_t>(queue / kTrainsInQueue / wire::kMaxPayload);
  }

  std::shared_ptr<SharedSpare> spare;
  std::size_t longest_train = longest_train_for(0);  // in packets
};

}  // namespace kvod::transport
