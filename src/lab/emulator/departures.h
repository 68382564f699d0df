#pragma once

#include "base/io/schedule.h"
#include "protocol/wire/network.h"

namespace kvod::emulator {

// Holds back what is not yet to leave by one thread's network.
class Departures {
 public:
  Departures(io::Loop& loop, wire::Network& network);

  // A wait that is shorter than `slack` is skipped, unless that would overtake something.
  void send_at(Time at, Duration slack, Address to, ByteView datagram);
  void send_at(Time at, Duration slack, Address to, wire::Train train);
  void send_now(Address to, ByteView datagram) { network_.send(to, datagram); }

 private:
  struct Held {
    Address to;
    Bytes datagram;
    std::unique_ptr<wire::Train> train;
  };

  bool may_leave_now(Time at, Duration slack) const;
  void release(Held& held);

  wire::Network& network_;
  io::Schedule<Held> held_;
};

}  // namespace kvod::emulator
