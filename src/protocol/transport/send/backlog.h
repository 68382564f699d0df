#pragma once

#include <optional>

#include "base/core/phase.h"
#include "protocol/transport/send/depot.h"
#include "protocol/transport/send/shipment.h"

namespace kvod::transport {

// What a stream plays.
struct Course {
  StreamId stream{};
  TitleId title{};
  Track track = Track::kPlay;
  const Timeline& timeline;
  Rate rate;
  Phase phase;
  wire::Purpose purpose = wire::Purpose::kService;

  wire::BlockName name_of(BlockIndex block) const { return {title, track, block}; }
  Time due_at(BlockIndex block) const { return kvod::due_at(timeline, phase, block); }
  // Where the picture is not known, it is taken to be as near as it may be.
  Time shown_at(BlockIndex block, std::optional<Phase> picture = {}) const {
    if (phase == Phase::already()) return kNever;
    return kvod::due_at(timeline, picture.value_or(phase - sharing::kLead), block);
  }
  // No picture stalls for so long, so it has gone on in a gap.
  bool is_too_late(Time now, BlockIndex block, std::optional<Phase> picture) const {
    constexpr Duration kLongestStall = std::chrono::milliseconds(2500);
    return picture && shown_at(block, picture) < now - kLongestStall;
  }
};

// The blocks of one stream that have fallen due for one flow. They leave in order.
class Backlog {
 public:
  explicit Backlog(const Course& course) : course_(course) {}

  void add(const BlockSet& blocks) { blocks_.insert(blocks); }
  // Drops those before `block`.
  void skip_to(BlockIndex block);

  // The first block's shipment. While the source lacks it: null, and `again` is lowered to when to
  // look once more.
  Shipment* front(Time now, Depot& depot, FlowId flow, Time& again);
  void pop(Time now);

  // Strikes from an ask what is still to be sent, or has only just been. With no `packets` it is
  // for the whole block. False if nothing is left of it.
  bool trim(Time now, BlockIndex block, PacketList& packets) const;

  // The packets that are left of a block that has begun to leave.
  PacketList rest_of_first() const;

  void prefetch() const {
    prefetch_all(course_);
    if (shipment_) prefetch_all(shipment_->block());
  }
  const Course& course() const { return course_; }
  const BlockSet& blocks() const { return blocks_; }
  bool empty() const { return blocks_.empty(); }
  BlockIndex first() const { return blocks_.hull().from; }

 private:
  void look_ahead(Time now, BlockSource& source);

  const Course& course_;
  BlockSet blocks_;
  std::optional<Shipment> shipment_;
  BlockIndex expected_until_ = 0;
  Time missing_since_ = kNever;
  BlockIndex sent_last_ = -1;
  std::size_t sent_packets_ = 0;  // of it, with its parity
  Time sent_at_;
};

}  // namespace kvod::transport
