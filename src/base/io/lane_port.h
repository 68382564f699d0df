#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/io/interfaces.h"
#include "base/io/receiver.h"
#include "base/io/schedule.h"
#include "base/io/sender.h"
#include "base/io/udp.h"

namespace kvod::io {

// Sends from a port's address, on another loop than the port's, through a socket of its own. It
// reads the one of the port's `box_lanes` that has its index, if there is one.
// The port must be one that `sends_to_many`, and must not run once this has gone.
class LanePort final : public wire::Network {
 public:
  LanePort(Loop& loop, Port& port, std::size_t index);

  void drive(wire::Endpoint& endpoint);
  void listen_through(wire::Inlet& inlet) { inlet_ = &inlet; }

  void send(Address to, ByteView datagram) override;  // to no group
  void send(Address to, wire::Train train) override;
  Time arrival(Time /*now*/) const override { return arrived_; }
  Time departure(Time /*now*/) const override { return Loop::now(); }

  // A lane does nothing else.
  void join(Address group, Address source) override;
  void leave(Address group) override;

 private:
  // Only the port's own loop knows which relay a group goes by.
  struct Way {
    std::optional<relay::Detour> detour;
    Time asked_at;
    std::vector<wire::Train> waiting;  // for the answer
  };

  struct Delivery {
    ParcelRef parcel;
    std::size_t index;
    Time arrived;
  };

  void read(Time now);
  void offer(Time now, const ParcelRef& parcel, std::size_t index);
  void deliver(Time now, const Delivery& delivery);
  Sender& sender();
  void send_by_relay(Address group, wire::Train train);
  void learn(Address group, const relay::Detour& detour);

  Loop& loop_;
  Udp::State& udp_;
  SendSockets sockets_;
  Sender sender_;
  Timer end_of_turn_{loop_, [this](Time) { sender_.report(); }};
  Interfaces interfaces_;
  absl::flat_hash_map<Address, Way> ways_;  // by group, of which a node has only so many

  std::shared_ptr<Socket> boxes_;
  Receiver receiver_;
  std::vector<ParcelRef> parcels_;
  Schedule<Delivery> delayed_;  // by the inlet
  wire::Inlet* inlet_ = nullptr;
  wire::Endpoint* endpoint_ = nullptr;
  Time arrived_;  // of the datagram in hand
  std::optional<Watch> watch_;
};

}  // namespace kvod::io
