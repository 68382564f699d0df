#include "lab/emulator/emulated_port.h"

namespace kvod::emulator {

EmulatedPort::EmulatedPort(io::Loop& loop, io::Port& port, const line::Impairment& impairment)
    : port_(port),
      impairment_(impairment),
      leaving_(loop, [this](Time now, Address& group) { end_flow(now, group); }),
      departures_(loop, port) {
  port.listen_through(*this);
}

void EmulatedPort::join(Address group, Address source) {
  const Time now = io::Loop::now();
  line::Membership& membership = groups_[group];
  if (!membership.is_wanted(now)) ++joins_;
  membership.join(now, impairment_);
  if (impairment_.multicast) port_.join(group, source);
}

void EmulatedPort::leave(Address group) {
  const auto joined = groups_.find(group);
  if (joined == groups_.end()) return;
  const Time now = io::Loop::now();
  joined->second.leave(now, impairment_);
  const Time until = joined->second.until();
  until <= now ? end_flow(now, group) : leaving_.add(until, group);
}

void EmulatedPort::end_flow(Time now, Address group) {
  const auto joined = groups_.find(group);
  if (joined == groups_.end() || joined->second.until() > now) return;
  groups_.erase(joined);
  port_.leave(group);
}

// Boxes on one host share a group's socket, so what is offered may be from before this one joined.
wire::Arrivals EmulatedPort::admit(const Offer& offer) {
  if (!offer.group) return arrive(offer);
  const auto joined = groups_.find(*offer.group);
  if (joined == groups_.end() || !joined->second.flows(offer.at)) return {};
  if (joined->second.is_wanted(offer.at)) return arrive(offer);
  arrive_unwanted(offer);
  return {};
}

}  // namespace kvod::emulator
