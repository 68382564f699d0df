#pragma once

#include "protocol/transport/send/depot.h"

namespace kvod::transport {

struct Rider;

// The head's record of one of a lane's backlogs: the blocks that are due, and not known to have
// gone. It keeps the lane supplied with the first few, and waits for those that the source lacks.
class Consignment : public Timer {
 public:
  // A group's has no `rider`.
  Consignment(Depot& depot, LaneIndex lane, const Course& course, Rider* rider);
  Consignment(const Consignment&) = delete;
  Consignment& operator=(const Consignment&) = delete;
  ~Consignment() { depot_.consignments_.erase(id_.serial); }

  void add(Time now, const BlockSet& blocks, std::optional<order::Grant> grant,
           std::size_t hearers = 0);
  // Drops the blocks before this one.
  void skip_to(BlockIndex block);
  void skip_first() { skip_to(first() + 1); }
  void prefetch() const;  // what `hear` reads beside the consignment itself
  void hear(Time now, const report::Gone& gone);
  // Returns when to look again.
  Time supply(Time now);

  // None of what is asked for can have left yet. No `packets` means the whole block.
  bool is_still_to_send(BlockIndex block, const PacketList& packets) const {
    return due_.contains(block) && (packets.empty() || !delivered_.contains(block));
  }
  // Only the lane knows how much of the block has left, and how long ago.
  bool is_under_way(BlockIndex block) const { return block == sent_last_ || due_.contains(block); }

  BacklogId id() const { return id_; }
  const Course& course() const { return course_; }
  const BlockSet& blocks() const { return due_; }
  bool empty() const { return due_.empty(); }
  BlockIndex first() const { return due_.hull().from; }

 private:
  void deliver_first_few(Time now);
  void forget(BlockRange blocks);

  Depot& depot_;
  const BacklogId id_;
  const Course& course_;
  Rider* rider_;
  BlockSet due_;
  BlockSet delivered_;  // of those
  BlockIndex expected_until_ = 0;
  BlockIndex sent_last_ = -1;
  Time missing_since_ = kNever;
};

}  // namespace kvod::transport
