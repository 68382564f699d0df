#pragma once

#include "base/core/error.h"
#include "lab/emulator/emulated_port.h"

namespace kvod::emulator {

// Both directions of a box's line, in front of its real port.
class BoxLine final : public EmulatedPort {
 public:
  BoxLine(io::Loop& loop, io::Port& port, line::Line inbound, line::Line outbound)
      : EmulatedPort(loop, port, inbound.impairment()),
        inbound_(std::move(inbound)),
        outbound_(std::move(outbound)) {}

  void send(Address to, ByteView datagram) override {
    const auto batch = line::Batch::at_once(io::Loop::now(), 1, datagram.size(), false);
    for (const wire::Arrival& arrival : outbound_.carry(batch)) {
      departures().send_at(arrival.at, {}, to, datagram);
    }
  }
  void send(Address /*to*/, wire::Train /*train*/) override {
    ensure(false, "a box sends no film");
  }

  line::Line& inbound() { return inbound_; }

 private:
  wire::Arrivals arrive(const Offer& offer) override {
    return inbound_.carry(line::Batch::of(offer), offer.group);
  }
  void arrive_unwanted(const Offer& offer) override {
    inbound_.occupy(line::Batch::of(offer), offer.group);
  }

  line::Line inbound_;
  line::Line outbound_;
};

}  // namespace kvod::emulator
