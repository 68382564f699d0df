#pragma once

#include <optional>

#include "protocol/auth/gate.h"
#include "protocol/wire/location.h"
#include "protocol/wire/session.pb.h"
#include "service/access/access_node.h"

namespace kvod::access {

// The node's authenticated conversation with boxes, and the credentials that it checks and issues.
class Boxes {
 public:
  struct Received {
    auth::Caller caller;
    wire::FromBox message;
  };

  Boxes(const Config& config, wire::Network& network, transport::Counters& counters);

  std::optional<Received> receive(Time now, Address from, ByteView datagram);
  void send(const auth::Caller& caller, const wire::ToBox& message);

  auth::WallTime wall_time(Time now) const;
  const auth::Tickets& tickets() const { return tickets_; }
  const auth::Gate::Counters& refusals() const { return gate_.counters(); }

 private:
  auth::Gate gate_;
  auth::Tickets tickets_;
  Seconds unix_at_zero_;
  transport::Counters& counters_;
};

}  // namespace kvod::access
