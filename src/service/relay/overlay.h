#pragma once

#include <array>
#include <functional>
#include <vector>

#include "service/relay/uplink.h"

namespace kvod::relay {

// One process's multicast, over a network that has only unicast. Each group has a primary relay
// and a standby: members listen at both and a sender uses one that answers and reaches them, so
// losing a relay moves no state.
class Overlay : public wire::Endpoint {
 public:
  using Deliver = std::function<void(Time now, const Cargo& cargo)>;

  // `relays` must be the same set on every machine, and `seed` must differ at each start.
  Overlay(wire::Network& network, const std::vector<Address>& relays, std::uint64_t seed,
          Deliver deliver);

  void join(Address group) { set_joined(group, true); }
  void leave(Address group) { set_joined(group, false); }
  // How to send to `group` now, from any port of this host.
  Detour detour(Address group);

  void receive(Time now, Address from, ByteView datagram) override;
  void advance(Time now) override;
  Time deadline() const override { return due_; }

  std::vector<Address> silent_relays() const;
  std::uint64_t malformed() const { return malformed_; }

 private:
  std::array<Uplink*, 2> relays_of(Address group);
  void set_joined(Address group, bool joined);
  void note_deadline(const Uplink& uplink) { due_ = std::min(due_, uplink.deadline()); }

  Deliver deliver_;
  std::vector<Uplink> uplinks_;  // in order of address
  Time due_;                     // no uplink's deadline is earlier
  std::uint64_t malformed_ = 0;
};

}  // namespace kvod::relay
