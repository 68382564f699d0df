#pragma once

#include <optional>

#include "protocol/transport/lane/messages.h"
#include "protocol/transport/lane/shipment.h"

namespace kvod::transport {

// The blocks of one stream that have fallen due for one flow. They leave in order. The head
// delivers the first few, and is told of each that has gone.
class Backlog {
 public:
  Backlog(BacklogId id, const Course& course, Outbox& outbox)
      : id_(id), course_(course), outbox_(outbox) {}

  void add(const BlockSet& blocks, wire::Purpose purpose);
  void deliver(wire::BlockRef block);
  // Drops those before `block`.
  void skip_to(BlockIndex block);

  // The first block's shipment, or null until that block is delivered.
  Shipment* front();
  void pop(Time now);

  // Strikes from an ask what is still to be sent, or has only just been. With no `packets` it is
  // for the whole block. False if nothing is left of it.
  bool trim(Time now, BlockIndex block, PacketList& packets) const;
  // Null unless it has been delivered, or went last and is still at its source.
  wire::BlockRef find(BlockIndex block) const;

  // The packets that are left of a block that has begun to leave.
  PacketList rest_of_first() const;

  void prefetch() const {
    if (shipment_) prefetch_all(shipment_->block());
  }
  BacklogId id() const { return id_; }
  const Course& course() const { return course_; }
  const BlockSet& blocks() const { return blocks_; }
  bool empty() const { return blocks_.empty(); }
  BlockIndex first() const { return blocks_.hull().from; }

 private:
  struct Delivered {
    BlockIndex index;
    wire::BlockRef block;
  };

  void forget_before(BlockIndex block);

  BacklogId id_;
  Course course_;
  Outbox& outbox_;
  BlockSet blocks_;
  absl::InlinedVector<Delivered, 3> delivered_;
  std::optional<Shipment> shipment_;
  BlockIndex sent_last_ = -1;
  std::weak_ptr<const wire::Block> last_;
  std::size_t sent_packets_ = 0;  // of it, with its parity
  Time sent_at_;
};

}  // namespace kvod::transport
