#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "protocol/transport/meters.h"
#include "protocol/transport/send/depot.h"
#include "protocol/transport/send/shipment.h"

namespace kvod::transport {

// What one receiver has asked for by name: lost packets, missing blocks and the pictures of scans.
class Requests {
 public:
  struct Request {
    wire::BlockName name;
    PacketList packets;  // in order, and each once. None: the whole block
    Time shown_at;
    Time expires;
    Time look_at;  // for its block
    std::optional<Shipment> shipment;
  };

  explicit Requests(const Hop& hop);

  // False if too much is waiting already, or the whole block is on its way.
  bool add(Time now, Depot& depot, FlowId flow, Request request);
  // Strikes packets from the ask for this block, unless it has begun to leave. If that returns
  // false, nothing is left of it.
  using Trim = absl::FunctionRef<bool(PacketList&)>;
  void trim(const wire::BlockName& name, Trim trim);
  std::size_t size() const { return waiting_.size(); }
  void arrived(Time now, const wire::BlockName& name);

  // The first that can be sent. If none can, `again` is lowered to when one might.
  Request* front(Time now, Depot& depot, FlowId flow, Time& again);
  // Cuts a train from what `front` has just returned.
  Trains cut(Time now, Request& request, std::size_t most);

 private:
  static void load(Time now, Depot& depot, FlowId flow, Request& request);

  // By when they will be shown. Among those that are due, lost packets go first, since a few of
  // them save a whole block.
  std::vector<Request> waiting_;
  std::size_t most_waiting_;
  // A line that needs more than this is past helping, and must not take the spare from the others.
  std::optional<TokenBucket> allowance_;
};

}  // namespace kvod::transport
