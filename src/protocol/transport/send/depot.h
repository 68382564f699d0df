#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/transport/measure/arrears.h"
#include "protocol/transport/send/block_source.h"
#include "protocol/transport/send/lane_set.h"
#include "protocol/transport/send/waiters.h"
#include "protocol/transport/timer_wheel.h"

namespace kvod::transport {

class Consignment;

// Gets blocks from their source for the lanes, and keeps the names of those who wait for one.
class Depot {
 public:
  Depot(BlockSource& its_source, LaneSet& its_lanes, Counters& its_counters)
      : source(its_source), lanes(its_lanes), counters(its_counters) {}

  // A backlog, or a receiver that has asked.
  using Claimant = std::variant<BacklogId, ReceiverId>;
  wire::BlockRef find(Time now, const wire::BlockName& name, Claimant claimant);
  // The source is not called until the next turn, since it may be the caller.
  void arrived(const wire::BlockName& name);

  Consignment* consignment(BacklogId id) const;  // null once it has ended
  void advance(Time now);
  Time deadline() const;

  BlockSource& source;
  LaneSet& lanes;
  Counters& counters;
  Arrears arrears;

 private:
  friend class Consignment;

  Waiters<Claimant> waiters_;
  TimerWheel<Consignment> timers_;
  absl::flat_hash_map<std::uint64_t, Consignment*> consignments_;  // by serial
  std::uint64_t serials_ = 0;
};

}  // namespace kvod::transport
