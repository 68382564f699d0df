#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "lab/line/line.h"
#include "lab/scenario/scenario.h"
#include "lab/simulate/host.h"

namespace kvod::lab::simulate {

class Port;

using Traffic = std::map<wire::Purpose, double>;  // payload bytes

// The cable plant and the core: who is where, who has joined what, and what is cut.
class Fabric {
 public:
  struct Cut {
    const Port* target = nullptr;
    std::optional<Role> from;
    bool one_way = false;
  };

  explicit Fabric(Scheduler& scheduler) : scheduler_(scheduler) {}

  std::list<Cut> cuts;

 private:
  friend class Port;

  struct Member {
    Port* port;
    Time since;
  };

  bool is_cut(const Port& sender, const Port& receiver) const;

  Scheduler& scheduler_;
  absl::flat_hash_map<Address, Port*> ports_;
  absl::flat_hash_map<Address, std::vector<Member>> groups_;
};

// A host's place on the fabric. A box's line impairs what it sends and what it hears; a node's
// impairs what it hears from other nodes. Each has its own draws.
class Port final : public wire::Network {
 public:
  struct Spec {
    Address address;
    Role role = Role::kBoxes;
    line::Impairment line;
    double shared_loss = 0;  // of the multicast that it sends
    std::uint64_t seed = 0;
  };

  Port(Fabric& fabric, Host& host, const Spec& spec);
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;

  void send(Address to, ByteView datagram) override;
  void send(Address to, wire::Train train) override;
  void join(Address group, Address source) override;
  void leave(Address group) override;
  void leave_all();

  Role role() const { return role_; }
  // The payload that has left since the last call.
  Traffic take_traffic() { return std::exchange(traffic_, {}); }
  std::uint64_t take_joins() { return std::exchange(joins_, 0); }

 private:
  // One datagram, or the packets of a train.
  struct Parcel {
    Address from;
    Bytes datagram;
    wire::Train train;

    std::size_t count() const { return train.block ? train.packets() : 1; }
    ByteView operator[](std::size_t index) const;
  };
  using ParcelRef = std::shared_ptr<const Parcel>;

  void dispatch(Address to, const ParcelRef& parcel);
  void carry(Port& receiver, const ParcelRef& parcel, std::size_t first, line::Mask alive);

  Fabric& fabric_;
  Host& host_;
  Address address_;
  Role role_;
  line::Line inbound_;
  line::Line outbound_;
  line::Strikes shared_loss_;
  std::vector<Address> groups_;
  Traffic traffic_;
  std::uint64_t joins_ = 0;
};

}  // namespace kvod::lab::simulate
