#include "base/io/lane_port.h"

#include "base/io/udp_state.h"

namespace kvod::io {
namespace {

constexpr Duration kAskAgain = std::chrono::milliseconds(25);
constexpr Duration kWayLasts = std::chrono::seconds(1);

}  // namespace

LanePort::LanePort(Loop& loop, Port& port, std::size_t index)
    : loop_(loop),
      udp_(port.state_->udp),
      sockets_(port.state_->lanes, udp_.options),
      sender_(udp_.sent),
      interfaces_(loop, [](Time) {}),
      receiver_(udp_.options.gro),
      delayed_(loop, std::bind_front(&LanePort::deliver, this)) {
  ensure(udp_.options.sends_to_many, "a lane has a socket of its own");
  const Lanes& all = port.state_->lanes;
  if (udp_.options.box_lanes > 0) boxes_ = {all, &all->at(udp_.options.lanes + index)};
}

void LanePort::drive(wire::Endpoint& endpoint) {
  endpoint_ = &endpoint;
  if (boxes_) watch_.emplace(loop_, boxes_->fd.get(), [this](Time now) { read(now); });
}

void LanePort::read(Time now) {
  const std::uint64_t datagrams = receiver_.datagrams();
  const std::uint64_t overflows = receiver_.overflows();
  if (receiver_.read(*boxes_, parcels_) == Receiver::Read::kSkipped) endpoint_->overwhelmed(now);
  udp_.lanes_datagrams += receiver_.datagrams() - datagrams;
  udp_.lanes_overflows += receiver_.overflows() - overflows;
  for (const ParcelRef& parcel : parcels_) {
    for (std::size_t index = 0; index < parcel->count(); ++index) offer(now, parcel, index);
  }
  parcels_.clear();
}

void LanePort::offer(Time now, const ParcelRef& parcel, std::size_t index) {
  const Time stamp = parcel->arrived().value_or(now);
  if (inlet_ == nullptr) return deliver(now, {parcel, index, stamp});
  for (const wire::Arrival& arrival : inlet_->admit(
           {std::min(stamp, now), parcel->from(), {}, 1, parcel->datagram(index).size()})) {
    if (arrival.datagrams == 0) continue;
    const Delivery delivery{parcel, index, std::max(arrival.at, stamp)};
    arrival.at <= now ? deliver(now, delivery) : delayed_.add(arrival.at, delivery);
  }
}

void LanePort::deliver(Time now, const Delivery& delivery) {
  arrived_ = delivery.arrived;
  endpoint_->receive(now, delivery.parcel->from(), delivery.parcel->datagram(delivery.index));
}

Sender& LanePort::sender() {
  end_of_turn_.set(Time{});
  return sender_;
}

void LanePort::send(Address to, wire::Train train) {
  if (to.is_multicast()) {
    if (!udp_.options.relays.empty()) return send_by_relay(to, std::move(train));
    const int interface = interfaces_.index_of(udp_.options.send_interface, sockets_.address().ip);
    if (interface != Interfaces::kNone) sockets_.multicast_on(interface);
  }
  sender().send(sockets_, to, train, std::nullopt);
}

void LanePort::send_by_relay(Address group, wire::Train train) {
  const Time now = Loop::now();
  Way& way = ways_[group];
  if (now >= way.asked_at + kWayLasts) way.detour.reset();
  if (now >= way.asked_at + kAskAgain) {
    way.asked_at = now;
    udp_.loop.post([this, group](Time) {
      loop_.post([this, group, detour = udp_.detour(group)](Time) { learn(group, detour); });
    });
  }
  if (way.detour) return sender().send(sockets_, group, train, way.detour);
  way.waiting.push_back(std::move(train));
}

void LanePort::learn(Address group, const relay::Detour& detour) {
  Way& way = ways_.at(group);
  way.detour = detour;
  for (const wire::Train& train : std::exchange(way.waiting, {})) {
    sender().send(sockets_, group, train, detour);
  }
}

void LanePort::send(Address to, ByteView datagram) {
  ensure(!to.is_multicast(), "a lane multicasts only film");
  sender().send(sockets_, to, datagram);
}

void LanePort::join(Address /*group*/, Address /*source*/) {
  ensure(false, "a lane joins nothing");
}
void LanePort::leave(Address /*group*/) { ensure(false, "a lane joins nothing"); }

}  // namespace kvod::io
