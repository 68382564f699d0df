#pragma once

#include <optional>
#include <vector>

#include "protocol/transport/lane/messages.h"
#include "protocol/transport/lane/shipment.h"
#include "protocol/transport/meters.h"

namespace kvod::transport {

// What one receiver has asked for by name: lost packets, missing blocks and the pictures of scans.
class Requests {
 public:
  struct Request {
    wire::BlockName name;
    PacketList packets;  // in order, and each once. None: the whole block
    Time shown_at;
    Time expires;
    std::optional<Shipment> shipment;
  };

  Requests(const Hop& hop, Rate title, Outbox& outbox);

  // False if too much is waiting already, or the whole block is on its way.
  bool add(Time now, Request request);
  // Gives the block to the request for it, if there is one.
  void deliver(Time now, wire::BlockRef block);
  // Strikes packets from the ask for this block, unless it has begun to leave.
  void trim(const wire::BlockName& name, const SharedPart& part);
  std::size_t size() const { return waiting_.size(); }

  // The first that can be sent. If none can, `again` is lowered to when one might.
  Request* front(Time now, Time& again);
  // Moves what would have been shown in that time behind all the rest.
  void put_last(Time after, Time before);
  // Cuts a train from what `front` has just returned.
  Trains cut(Time now, Request& request, std::size_t most);

 private:
  Outbox& outbox_;
  // By when they will be shown. Among those that are due, lost packets go first, since a few of
  // them save a whole block.
  std::vector<Request> waiting_;
  std::size_t most_waiting_;
  // A line that needs more than this is past helping, and must not take the spare from the others.
  std::optional<TokenBucket> allowance_;
};

}  // namespace kvod::transport
