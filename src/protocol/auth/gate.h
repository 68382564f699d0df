#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "protocol/auth/envelope.h"
#include "protocol/wire/network.h"

namespace kvod::auth {

// A box that has proved its token and its address. The token may have expired: see Claim.
struct Caller {
  Claim claim;
  std::uint64_t channel = 0;
  Address address;
  bool by_previous_key = false;  // of billing

  bool operator==(const Caller&) const = default;
};

// An access node's end of every box's Channel.
class Gate {
 public:
  struct Received {
    Caller caller;
    Bytes message;
  };
  struct Counters {
    std::uint64_t malformed = 0;
    std::uint64_t forged = 0;
    std::uint64_t replayed = 0;
    std::uint64_t challenged = 0;
    std::uint64_t crowded = 0;  // one subscriber opened too many channels

    Counters& operator+=(const Counters& other);
    bool operator==(const Counters&) const = default;
  };

  // A silent caller is forgotten after this.
  static constexpr Duration kPeerLife = std::chrono::seconds(60);
  // For a box's next Want, the refusal that answers it, and its last save.
  static constexpr Duration kTimeToLeave = std::chrono::seconds(5);

  // `incarnation` must differ between nodes, and between starts of one node.
  Gate(const Keys& keys, std::uint64_t incarnation, wire::Network& network);

  // Empty if the datagram was challenged or refused.
  std::optional<Received> receive(Time now, Address from, ByteView datagram);

  // At most kMaxMessage bytes. Dropped if the caller has been silent for over a minute.
  void send(const Caller& caller, ByteView message);

  // No new channel is opened with it. Those that are open have kTimeToLeave.
  void drop_previous_billing_key(Time now);

  const Counters& counters() const { return counters_; }

 private:
  struct Peer {
    Caller caller;
    Key key;
    Cookie cookie;
    Time oldest_cookie;  // older ones may belong to a peer whose window is forgotten
    Time heard;
    ReplayWindow window;
    std::uint64_t sent = 0;
  };

  Peer* find(const Caller& caller);
  Peer* enroll(Time now, const Caller& caller, const Key& key);
  Cookie cookie_for(const Caller& caller, Time issued) const;
  void forget_silent_peers(Time now);

  Keys keys_;
  Key cookie_key_;
  wire::Network* network_;
  absl::flat_hash_map<SubscriberId, std::vector<Peer>> peers_;
  Time next_sweep_{};
  Counters counters_;
};

}  // namespace kvod::auth
