#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/io/schedule.h"
#include "base/io/udp.h"
#include "lab/emulator/departures.h"
#include "lab/line/line.h"

namespace kvod::emulator {

// Comes between a real port and its endpoint, which cannot tell it from a real network. This part
// has groups begin and end late, and holds back what is not yet to leave.
class EmulatedPort : public wire::Network, private wire::Inlet {
 public:
  EmulatedPort(io::Loop& loop, io::Port& port, const line::Impairment& impairment);

  void join(Address group, Address source) final;
  void leave(Address group) final;
  Time arrival(Time now) const final { return port_.arrival(now); }
  Time departure(Time now) const final { return port_.departure(now); }
  Time caught_up_at(Time now) const final { return port_.caught_up_at(now); }

  std::uint64_t take_joins() { return std::exchange(joins_, 0); }

 protected:
  using Offer = wire::Inlet::Offer;

  virtual wire::Arrivals arrive(const Offer& offer) = 0;
  // Of a group that has been left, but still flows.
  virtual void arrive_unwanted(const Offer& /*offer*/) {}

  Departures& departures() { return departures_; }

 private:
  wire::Arrivals admit(const Offer& offer) final;
  void end_flow(Time now, Address group);

  io::Port& port_;
  line::Impairment impairment_;
  absl::flat_hash_map<Address, line::Membership> groups_;
  io::Schedule<Address> leaving_;
  Departures departures_;
  std::uint64_t joins_ = 0;
};

}  // namespace kvod::emulator
