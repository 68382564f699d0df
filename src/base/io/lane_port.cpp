#include "base/io/lane_port.h"

#include "base/io/udp_state.h"

namespace kvod::io {
namespace {

constexpr Duration kAskAgain = std::chrono::milliseconds(25);
constexpr Duration kWayLasts = std::chrono::seconds(1);

}  // namespace

LanePort::LanePort(Loop& loop, Port& port)
    : loop_(loop),
      udp_(port.state_->udp),
      sockets_(port.state_->lanes, udp_.options),
      interfaces_(loop, [](Time) {}) {
  ensure(udp_.options.sends_to_many, "a lane has a socket of its own");
}

void LanePort::send(Address to, wire::Train train) {
  if (to.is_multicast()) {
    if (!udp_.options.relays.empty()) return send_by_relay(to, std::move(train));
    const int interface = interfaces_.index_of(udp_.options.send_interface, sockets_.address().ip);
    if (interface != Interfaces::kNone) sockets_.multicast_on(interface);
  }
  udp_.sender.send(sockets_, to, train, std::nullopt);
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
  if (way.detour) return udp_.sender.send(sockets_, group, train, way.detour);
  way.waiting.push_back(std::move(train));
}

void LanePort::learn(Address group, const relay::Detour& detour) {
  Way& way = ways_.at(group);
  way.detour = detour;
  for (const wire::Train& train : std::exchange(way.waiting, {})) {
    udp_.sender.send(sockets_, group, train, detour);
  }
}

void LanePort::send(Address /*to*/, ByteView /*datagram*/) {
  ensure(false, "a lane sends only film");
}
void LanePort::join(Address /*group*/, Address /*source*/) {
  ensure(false, "a lane joins nothing");
}
void LanePort::leave(Address /*group*/) { ensure(false, "a lane joins nothing"); }

}  // namespace kvod::io
