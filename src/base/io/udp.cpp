#include <random>

#include "base/io/udp_state.h"

namespace kvod::io {

Udp::Udp(Loop& loop, UdpOptions options)
    : state_(std::make_unique<State>(loop, std::move(options))) {
  if (!state_->options.relays.empty()) state_->open_overlay(*this);
}
Udp::~Udp() = default;

void Udp::expect_film_from(const std::vector<Address>& sources) {
  state_->receive_workers.expect_film_from(sources);
}

UdpCounters Udp::counters() const { return state_->counters(); }
std::deque<Usage> Udp::take_usage() { return state_->sender.tally().usage.take(); }

Udp::State::State(Loop& loop, UdpOptions options)
    : loop(loop),
      options(std::move(options)),
      joiner(this->options.join_worker ? std::make_unique<Joiner>() : nullptr),
      receiver(this->options.gro),
      receive_workers(loop, this->options.receive_workers),
      sender(loop, this->options.send_workers),
      leaving(loop, [this](Time, HeldDatagram& held) { send(held.lanes, held.to, held.bytes); }) {}

void Udp::State::open_overlay(Udp& udp) {
  overlay_port_.emplace(udp, Address{options.own_ip, 0});
  overlay_port_->state_->lanes->front().perishable = false;  // here that lane carries film
  overlay_.emplace(*overlay_port_, options.relays, std::random_device()(),
                   [this](Time now, const relay::Cargo& cargo) {
                     const auto group = groups_.find({cargo.group, cargo.source.ip});
                     if (group == groups_.end()) return;
                     const ParcelRef parcel =
                         receiver.copy(cargo.source, cargo.datagram, delivery_arrived);
                     offer(now, group->second, {&parcel, 1});
                   });
  overlay_port_->drive(*overlay_);
}

std::optional<relay::Detour> Udp::State::detour(Address to) {
  if (!overlay_ || !to.is_multicast()) return std::nullopt;
  return overlay_->detour(to);
}

void Udp::State::send(const Lanes& lanes, Address to, ByteView datagram) {
  if (const std::optional<relay::Detour> way = detour(to)) {
    Bytes cargo(way->prefix.size() + datagram.size());
    std::copy_n(datagram.data(), datagram.size(),
                std::ranges::copy(way->prefix, cargo.begin()).out);
    sender.send(lanes->front(), way->relay, cargo);
  } else {
    sender.send(lanes->front(), to, datagram);
  }
}

void Udp::State::read_unicast(Time now, Socket& socket, Port::State& port) {
  if (receiver.read(socket, parcels_) == Receiver::Read::kSkipped && port.endpoint != nullptr) {
    port.endpoint->overwhelmed(now);
  }
  for (const ParcelRef& parcel : parcels_) port.offer(now, parcel);
  parcels_.clear();
  port.deliver_due(now);
}

std::shared_ptr<Socket> Udp::State::open_member(Channel channel, std::uint32_t own_ip) {
  Socket socket = open_group(channel.group, options);
  const group_source_req membership = membership_of(channel, own_ip, options);
  if (joiner) return joiner->join(std::move(socket), membership);
  if (!join_group(socket, membership)) throw Error("cannot join {}", channel.group.to_string());
  return std::make_shared<Socket>(std::move(socket));
}

void Udp::State::listen(Channel channel, Group& group, std::uint32_t own_ip) {
  std::shared_ptr<Socket> socket = open_member(channel, own_ip);
  if (options.receive_workers == 0) {
    group.socket = std::move(socket);
    group.watch.emplace(loop, group.socket->fd.get(),
                        [this, &group](Time now) { read_group(now, group); });
    return;
  }
  group.loan.emplace(receive_workers, std::move(socket), [&group](Time now, const Haul& haul) {
    for (const auto& [port, heard_from] : group.members) {
      if (now >= heard_from) port->offer(now, haul);
    }
  });
}

// A lone member takes the parcels while they are in the cache. Several wait for their own timers,
// as each may join or leave when it is called.
void Udp::State::read_group(Time now, Group& group) {
  receiver.read(*group.socket, parcels_);
  offer(now, group, parcels_);
  parcels_.clear();
  if (group.members.size() == 1) group.members.begin()->first->deliver_due(now);
}

void Udp::State::offer(Time now, Group& group, std::span<const ParcelRef> parcels) {
  for (const ParcelRef& parcel : parcels) {
    const ByteView first = parcel->datagram(0);
    const bool beacon = parcel->count() == 1 && wire::kind_of(first) == wire::Kind::kBeacon;
    const bool repeat = beacon && std::ranges::equal(first, group.last_beacon);
    if (beacon) group.last_beacon.assign(first.begin(), first.end());
    // A box that has just joined must not hear what was waiting here for its neighbors.
    const Time arrived = parcel->arrived().value_or(now);
    for (const auto& [port, heard_from] : group.members) {
      if (arrived < heard_from) continue;
      repeat ? port->offer_repeat(now, parcel) : port->offer(now, parcel);
    }
  }
}

void Udp::State::join(Channel channel, Port::State& port, Time heard_from) {
  if (const auto old = port.groups.find(channel.group); old != port.groups.end()) {
    if (old->second == channel.source) return;
    leave(channel.group, port);
  }
  Group& group = groups_[channel];
  if (overlay_) {
    overlay_->join(channel.group);
  } else if (group.members.empty()) {
    try {
      listen(channel, group, port.address.ip);
    } catch (const Error&) {
      // The endpoint hears nothing on this group, and fetches what it lacks by unicast.
      ++join_failures_;
      groups_.erase(channel);
      return;
    }
  }
  group.members[&port] = heard_from;
  port.groups[channel.group] = channel.source;
}

void Udp::State::leave(Address address, Port::State& port) {
  const auto joined = port.groups.extract(address);
  if (!joined) return;
  const Channel channel{address, joined.mapped()};
  Group& group = groups_.at(channel);
  group.members.erase(&port);
  if (!group.members.empty()) return;
  groups_.erase(channel);
  const auto other_source = groups_.lower_bound({address, 0});
  if (overlay_ && (other_source == groups_.end() || other_source->first.group != address)) {
    overlay_->leave(address);
  }
}

void Udp::State::forget(Port::State& port) {
  while (!port.groups.empty()) leave(port.groups.begin()->first, port);
}

UdpCounters Udp::State::counters() {
  return {.datagrams_received = receiver.datagrams() + receive_workers.datagrams(),
          .datagrams_sent = sender.tally().datagrams,
          .bytes_sent = sender.tally().bytes,
          .receive_overflows = receiver.overflows() + receive_workers.overflows(),
          .send_drops = sender.tally().drops,
          .join_failures = join_failures_ + (joiner ? joiner->failures() : 0),
          .groups = groups_.size()};
}

}  // namespace kvod::io
