#pragma once

#include <map>
#include <optional>

#include "protocol/auth/grant.h"
#include "protocol/wire/location.h"
#include "protocol/wire/rejection.h"
#include "protocol/wire/session.pb.h"
#include "service/access/access_node.h"
#include "service/access/doorways.h"
#include "service/access/stand_in_clock.h"

namespace kvod::access {

// The node's authenticated conversation with boxes, and the credentials that it checks and issues.
class Boxes {
 public:
  struct Received {
    auth::Caller caller;
    wire::FromBox message;
  };

  Boxes(const Config& config, const store::SessionStore& store, const StandInClock& clock,
        wire::Network& network, transport::Counters& counters);

  // Takes a session datagram of any version, and tells a box that it cannot understand why not.
  std::optional<Received> receive(Time now, Address from, ByteView datagram);
  // The next message that a lane has read.
  std::optional<Received> take(Time now);
  Time arrival() const { return arrived_; }  // of the last message that either gave

  std::size_t take_bytes_sent() { return std::exchange(bytes_sent_, 0); }
  void send(const auth::Caller& caller, const wire::ToBox& message);
  void send_echo(Time now, const auth::Caller& caller, std::uint64_t session);
  Time departure(Time now) const { return network_.departure(now); }

  void drop_previous_billing_key(Time now);
  bool is_withdrawn(const auth::Caller& caller) const {
    return caller.by_previous_key && previous_key_dropped_at_ != kNever;
  }
  bool awaits_leave(Time now) const;

  Doorways& doorways() { return doorways_; }
  Time deadline() const { return doorways_.deadline(); }
  Doorway::Tally tally() const { return doorways_.tally(); }

  store::Date date(Time now) const;  // the store's, or until that is known a guess
  store::Date guess_date(Time now) const { return clock_.date(now); }  // as if without the store
  bool knows_date(Time now) const { return store_.agreed_date(now).has_value(); }
  auth::WallTime wall_time(Time now) const { return floor<std::chrono::seconds>(date(now)); }
  const auth::GrantSigner& signer() const { return signer_; }
  // The boxes of each other version that have been heard in the last minute or two.
  std::map<int, std::size_t> count_rejected_versions() const;

 private:
  std::optional<Received> parse(Time now, Doorway::Opened opened);

  const store::SessionStore& store_;
  wire::Network& network_;
  Doorways doorways_;
  auth::GrantSigner signer_;
  const StandInClock& clock_;
  transport::Counters& counters_;
  // Each one's version, in this minute and in the one before.
  std::array<std::map<Address, int>, 2> rejected_;
  Time next_minute_{};
  Time arrived_{};
  std::size_t bytes_sent_ = 0;
  Time previous_key_heard_at_ = Time::min();
  Time previous_key_dropped_at_ = kNever;
};

}  // namespace kvod::access
