#pragma once

#include <variant>

#include "protocol/transport/counters.h"
#include "protocol/transport/send/block_source.h"
#include "protocol/transport/send/waiters.h"
#include "service/sharing/streams.h"

namespace kvod::transport {

// A rider's own flow, or a stream's group.
using FlowId = std::variant<sharing::RiderId, StreamId>;

// Where flows get their blocks, and leave their names for those that have not come.
struct Depot {
  // In case the news of a block is missed.
  static constexpr Duration kLookAgain = std::chrono::milliseconds(200);

  BlockSource& source;
  Counters& counters;
  Waiters<FlowId> waiters;

  wire::BlockRef find(Time now, const wire::BlockName& name, FlowId flow) {
    wire::BlockRef block = source.find(now, name);
    if (!block) waiters.add(now, name, flow);
    return block;
  }
};

}  // namespace kvod::transport
