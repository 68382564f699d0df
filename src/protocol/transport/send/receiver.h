#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/transport/send/lease_clock.h"
#include "protocol/transport/send/line.h"
#include "service/capacity/repair_share.h"

namespace kvod::transport {

// What a receiver's losses have cost, in packets.
struct LossRecord {
  double film = 0;  // that it has been sent
  double asked =
      0;  // that it has asked for. Whole blocks are asked for after a failure, and do not count
  double parity = 0;  // its part of its groups'

  // Old film fades, or a path that had been sound for weeks would get no repair once it is not.
  void add_film(double packets);
  double repair_share() const { return capacity::repair_share(asked + parity, film); }
};

// One box or access node, as a sender sees it: the groups that it is told to be in, its line, and
// what its losses may cost and have cost.
class Receiver {
 public:
  using Version = std::uint32_t;

  // Its groups are numbered from `version` on, which should differ from any it has seen before.
  Receiver(const Hop& hop, ReceiverId id, Address address, Version version)
      : line(hop, sharing::kUsualLine),
        asks(hop),
        hop_(hop),
        id_(id),
        address_(address),
        version_(version),
        seen_(version) {}

  ReceiverId id() const { return id_; }
  Address address() const { return address_; }

  void join(std::shared_ptr<const GroupLoad> group);
  void leave(Time now, const GroupLoad& group);
  const std::vector<Address>& groups() const { return groups_; }
  Version version() const { return version_; }
  void confirm(Version version);
  bool has_seen(Version version) const { return version <= seen_; }

  Line line;
  LeaseClock asks;  // pays for what it asks for by name, and for its part of its groups' parity
  LossRecord losses;
  bool hears_groups = true;
  std::optional<Phase> picture;  // a node has many, and so none

 private:
  const Hop& hop_;
  ReceiverId id_;
  Address address_;
  Version version_;
  Version seen_;
  std::vector<Address> groups_;  // one that it has joined twice is listed twice
};

}  // namespace kvod::transport
