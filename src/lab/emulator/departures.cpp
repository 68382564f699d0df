#include "lab/emulator/departures.h"

namespace kvod::emulator {

Departures::Departures(io::Loop& loop, wire::Network& network)
    : network_(network), held_(loop, [this](Time, Held& held) { release(held); }) {}

bool Departures::may_leave_now(Time at, Duration slack) const {
  return held_.next() > at && at <= io::Loop::now() + slack;
}

void Departures::send_at(Time at, Duration slack, Address to, ByteView datagram) {
  if (may_leave_now(at, slack)) return network_.send(to, datagram);
  held_.add(at, {to, Bytes(datagram.begin(), datagram.end()), nullptr});
}

void Departures::send_at(Time at, Duration slack, Address to, wire::Train train) {
  if (may_leave_now(at, slack)) return network_.send(to, std::move(train));
  held_.add(at, {to, {}, std::make_unique<wire::Train>(std::move(train))});
}

void Departures::release(Held& held) {
  held.train ? network_.send(held.to, std::move(*held.train))
             : network_.send(held.to, held.datagram);
}

}  // namespace kvod::emulator
