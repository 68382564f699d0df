#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "protocol/transport/agenda.h"
#include "protocol/transport/partial_block.h"
#include "protocol/transport/send/block_source.h"
#include "protocol/transport/send/outlet.h"
#include "protocol/transport/send/receiver.h"
#include "protocol/transport/send/waiters.h"

namespace kvod::transport {

// What receivers have asked for by name: lost packets, missing blocks and the pictures of scans.
// It goes by unicast, and no box gets more than one stream of it.
class Repairs {
 public:
  Repairs(const Hop& hop, Outlet& outlet, BlockSource& source, Counters& counters)
      : hop_(hop), outlet_(outlet), source_(source), counters_(counters) {}

  // With no `packets`, the whole block. False if the receiver has too much waiting already.
  // From `pressing_at` on, lost packets rank with normal play.
  bool ask(Time now, Receiver& receiver, const wire::BlockName& name, PacketList packets,
           Time pressing_at);
  void arrived(Time now, const wire::BlockName& name);
  void forget(ReceiverId receiver) { queues_.erase(receiver); }

  void advance(Time now);
  Time deadline() const { return agenda_.next(); }

 private:
  struct Request {
    wire::BlockName name;
    PacketList packets;
    Time since;
    Time expires;
    Time pressing_at;
  };
  struct Queue : Appointment {
    Receiver* receiver;
    TokenBucket allowance;
    std::vector<Request> requests;
  };

  // When to try again, or kNever if the request is done with.
  Time serve(Time now, Queue& queue, const Request& request);

  Hop hop_;
  Outlet& outlet_;
  BlockSource& source_;
  Counters& counters_;
  Agenda<Queue> agenda_;
  Waiters<ReceiverId> waiting_;
  absl::node_hash_map<ReceiverId, Queue> queues_;
};

}  // namespace kvod::transport
