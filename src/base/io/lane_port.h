#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/io/interfaces.h"
#include "base/io/sender.h"
#include "base/io/udp.h"

namespace kvod::io {

// Sends film from a port's address, on another loop than the port's, through a socket of its own.
// The port must be one that `sends_to_many`, and must not run once this has gone.
class LanePort final : public wire::Network {
 public:
  LanePort(Loop& loop, Port& port);

  void send(Address to, wire::Train train) override;
  Time departure(Time /*now*/) const override { return Loop::now(); }

  // A lane does nothing else.
  void send(Address to, ByteView datagram) override;
  void join(Address group, Address source) override;
  void leave(Address group) override;

 private:
  // Only the port's own loop knows which relay a group goes by.
  struct Way {
    std::optional<relay::Detour> detour;
    Time asked_at;
    std::vector<wire::Train> waiting;  // for the answer
  };

  void send_by_relay(Address group, wire::Train train);
  void learn(Address group, const relay::Detour& detour);

  Loop& loop_;
  Udp::State& udp_;
  SendSockets sockets_;
  Interfaces interfaces_;
  absl::flat_hash_map<Address, Way> ways_;  // by group, of which a node has only so many
};

}  // namespace kvod::io
