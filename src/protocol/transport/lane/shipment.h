#pragma once

#include "protocol/transport/lane/flow.h"
#include "protocol/transport/lane/parity_cache.h"
#include "protocol/transport/partial_block.h"

namespace kvod::transport {

// One block on its way out, a train at a time: its packets in order, and then any parity.
class Shipment {
 public:
  Shipment(wire::BlockRef block, wire::Purpose purpose)
      : block_(std::move(block)), purpose_(purpose) {}

  // Only these of its own packets, unless there are none.
  void select(const PacketList& packets) { packets_ = packets; }
  void add_parity(std::size_t packets, ParityCache* cache = nullptr) {
    parity_count_ = packets;
    cache_ = cache;
  }
  Trains cut(std::size_t most);

  const wire::Block& block() const { return *block_; }
  std::size_t sent() const { return sent_; }
  std::size_t left() const { return own() + parity_count_ - sent_; }
  bool only_parity_left() const { return sent_ >= own(); }

 private:
  std::size_t own() const { return packets_.empty() ? block_->count() : packets_.size(); }

  wire::BlockRef block_;
  wire::Purpose purpose_;
  PacketList packets_;
  std::size_t parity_count_ = 0;
  ParityCache* cache_ = nullptr;
  wire::BlockRef parity_;  // made when its turn comes
  std::size_t sent_ = 0;
};

wire::Train run_of(const wire::BlockRef& block, wire::Purpose purpose, std::size_t first,
                   std::size_t count);
// What they take of a line.
double bytes_of(const Trains& trains);

}  // namespace kvod::transport
