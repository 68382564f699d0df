#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "protocol/wire/network.h"
#include "service/relay/message.h"

namespace kvod::relay {

// Plays a multicast router's part over unicast: it copies cargo to its group's members.
// All that it knows is leased from the overlays, which restore it after a restart.
class Relay : public wire::Endpoint {
 public:
  static constexpr Duration kLease = std::chrono::seconds(10);
  static constexpr std::size_t kMaxMembers = 100'000;
  static constexpr std::size_t kMaxMemberships = 4'000'000;

  struct Counters {
    std::uint64_t carried = 0;
    std::uint64_t copies = 0;
    std::uint64_t malformed = 0;
    std::uint64_t unproven = 0;  // cargo without its sender's cookie
    std::uint64_t refused = 0;   // reports that would have passed a limit
  };

  // `secret` makes the cookies.
  Relay(wire::Network& network, const Key& secret) : network_(network), secret_(secret) {}

  void receive(Time now, Address from, ByteView datagram) override;
  void advance(Time now) override;
  Time deadline() const override { return next_sweep_; }

  const Counters& counters() const { return counters_; }
  std::size_t memberships() const { return memberships_; }

 private:
  struct Member {
    std::uint64_t session = 0;
    std::uint32_t sequence = 0;
    Time heard;
    bool deaf = false;
    absl::flat_hash_set<Address> groups;
  };

  Cookie cookie_of(Address address) const;
  void forward(Address from, const Cargo& cargo);
  void answer(Time now, Address from, const Report& report);
  bool accept(Time now, Address from, const Report& report);
  void apply(Address from, Member& member, const Change& change);
  void leave_all(Address from, Member& member);

  wire::Network& network_;
  Key secret_;
  absl::flat_hash_map<Address, Member> members_;
  absl::flat_hash_map<Address, absl::InlinedVector<Address, 2>> groups_;
  std::size_t memberships_ = 0;
  std::uint8_t reach_ = 0;
  Time next_sweep_;
  Bytes scratch_;
  Counters counters_;
};

}  // namespace kvod::relay
