#pragma once

#include <map>
#include <optional>

#include "protocol/auth/gate.h"
#include "protocol/auth/grant.h"
#include "protocol/wire/location.h"
#include "protocol/wire/rejection.h"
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

  Boxes(const Config& config, const store::SessionStore& store, wire::Network& network,
        transport::Counters& counters);

  // Takes a session datagram of any version, and tells a box that it cannot understand why not.
  std::optional<Received> receive(Time now, Address from, ByteView datagram);
  std::size_t take_bytes_sent() { return std::exchange(bytes_sent_, 0); }
  void send(const auth::Caller& caller, const wire::ToBox& message);
  void drop_previous_billing_key(Time now) { gate_.drop_previous_billing_key(now); }
  bool is_withdrawn(const auth::Caller& caller) const { return gate_.is_withdrawn(caller); }
  bool awaits_leave(Time now) const { return gate_.awaits_leave(now); }
  Time arrival(Time now) const { return network_.arrival(now); }
  Time departure(Time now) const { return network_.departure(now); }

  store::Date date(Time now) const;  // the store's, or until that is known the node's own
  auth::WallTime wall_time(Time now) const { return floor<std::chrono::seconds>(date(now)); }
  const auth::GrantSigner& signer() const { return signer_; }
  const auth::Gate::Counters& refusals() const { return gate_.counters(); }
  // The boxes of each other version that have been heard in the last minute or two.
  std::map<int, std::size_t> count_rejected_versions() const;

 private:
  std::size_t bytes_sent_ = 0;
  void reject(Address from, ByteView datagram, wire::Rejection::Cause cause);

  const store::SessionStore& store_;
  wire::Network& network_;
  auth::Gate gate_;
  auth::GrantSigner signer_;
  std::function<Seconds(Time)> date_;
  transport::Counters& counters_;
  // Each one's version, in this minute and in the one before.
  std::array<std::map<Address, int>, 2> rejected_;
  Time next_minute_{};
};

}  // namespace kvod::access
