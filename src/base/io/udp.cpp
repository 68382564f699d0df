#include <random>

#include "base/io/udp_state.h"

namespace kvod::io {
namespace {

constexpr Duration kRejoinEvery = std::chrono::seconds(1);

}  // namespace

Udp::Udp(Loop& loop, UdpOptions options)
    : state_(std::make_unique<State>(loop, std::move(options))) {
  if (!state_->options.relays.empty()) state_->open_overlay(*this);
}
Udp::~Udp() = default;

void Udp::expect_film_from(const std::vector<Address>& sources) {
  state_->receive_workers.expect_film_from(sources);
}

Loop& Udp::loop() const { return state_->loop; }
UdpCounters Udp::counters() const { return state_->counters(); }
std::vector<Address> Udp::silent_relays() const { return state_->silent_relays(); }
std::deque<Usage> Udp::take_usage() { return state_->sent.usage.take(); }

Udp::State::State(Loop& loop, UdpOptions options)
    : loop(loop),
      options(std::move(options)),
      joiner(this->options.join_worker ? std::make_unique<Joiner>() : nullptr),
      receiver(this->options.gro),
      receive_workers(loop, this->options.receive_workers),
      interfaces_(loop, [this](Time now) { mend_memberships(now); }),
      mend_timer_(loop, [this](Time now) { mend_memberships(now); }) {}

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

// A multicast goes by way of a relay, or else out of the interface as it is now.
std::optional<relay::Detour> Udp::State::route(SendSockets& sockets, Address to) {
  if (!to.is_multicast()) return std::nullopt;
  if (overlay_) return overlay_->detour(to);
  const int interface = interfaces_.index_of(options.send_interface, sockets.address().ip);
  if (interface != Interfaces::kNone) sockets.multicast_on(interface);
  return std::nullopt;
}

void Udp::State::send(SendSockets& sockets, Address to, const wire::Train& train) {
  sender.send(sockets, to, train, route(sockets, to));
  sender.report();
}

void Udp::State::send(SendSockets& sockets, Address to, ByteView datagram) {
  if (const std::optional<relay::Detour> way = route(sockets, to)) {
    Bytes cargo(way->prefix.size() + datagram.size());
    std::copy_n(datagram.data(), datagram.size(),
                std::ranges::copy(way->prefix, cargo.begin()).out);
    sender.send(sockets, way->relay, cargo);
  } else {
    sender.send(sockets, to, datagram);
  }
  sender.report();
}

void Udp::State::read_unicast(Time now, Socket& socket, Port::State& port) {
  port.inlet_footprint.prefetch();
  if (receiver.read(socket, parcels_) == Receiver::Read::kSkipped && port.endpoint != nullptr) {
    port.endpoint->overwhelmed(now);
  }
  for (const ParcelRef& parcel : parcels_) port.offer(now, parcel);
  parcels_.clear();
  port.deliver_due(now);
}

int Udp::State::interface_for(Channel channel, const Group& group) {
  return options.join_interface.empty() ? interfaces_.index_toward(channel.source, group.own_ip)
                                        : interfaces_.index_of(options.join_interface, 0);
}

// Null if there is no socket to be had.
std::shared_ptr<Socket> Udp::State::open_member(Channel channel, Group& group) {
  group.interface = std::make_shared<std::atomic<int>>(interface_for(channel, group));
  const auto refused = [this, channel, interface = group.interface] {
    join_failures.add({channel.group, errno});
    *interface = Interfaces::kNone;
  };
  const auto join = [=, index = group.interface->load()](const Socket& socket) {
    if (!join_channel(socket, channel, index)) refused();
  };
  try {
    Socket socket = open_group(channel.group, options);
    if (joiner) return joiner->join(std::move(socket), join);
    join(socket);
    return std::make_shared<Socket>(std::move(socket));
  } catch (const Error&) {
    refused();
    return nullptr;
  }
}

void Udp::State::listen(Channel channel, Group& group) {
  group.watch.reset();
  group.loan.reset();
  group.socket.reset();
  std::shared_ptr<Socket> socket = open_member(channel, group);
  if (!socket) return;
  if (options.receive_workers == 0) {
    group.socket = std::move(socket);
    group.watch.emplace(loop, group.socket->fd.get(),
                        [this, &group](Time now) { read_group(now, group); });
    return;
  }
  group.loan.emplace(receive_workers, std::move(socket), [&group](Time now, const Haul& haul) {
    for (Port::State* port : group.members) {
      port->offer(now, haul, group.address);
    }
  });
}

// Until a membership is mended its ports hear nothing there, and fetch what they lack by unicast.
void Udp::State::mend_memberships(Time now) {
  if (overlay_ || groups_.empty()) return;
  for (auto& [channel, group] : groups_) {
    const int joined = *group.interface;
    const int wanted = interface_for(channel, group);
    if (joined == Interfaces::kNone || joined != wanted) listen(channel, group);
  }
  mend_timer_.set(now + kRejoinEvery);
}

// A lone member takes the parcels while they are in the cache. Several wait for their own timers,
// as each may join or leave when it is called.
void Udp::State::read_group(Time now, Group& group) {
  receiver.read(*group.socket, parcels_);
  offer(now, group, parcels_);
  parcels_.clear();
  if (group.members.size() == 1) (*group.members.begin())->deliver_due(now);
}

void Udp::State::offer(Time now, Group& group, std::span<const ParcelRef> parcels) {
  constexpr std::size_t kFetchedAhead = 8;  // of the thousands of boxes that hear a beacon
  for (const ParcelRef& parcel : parcels) {
    const ByteView first = parcel->datagram(0);
    const bool beacon = parcel->count() == 1 && wire::kind_of(first) == wire::Kind::kBeacon;
    const bool repeat = beacon && group.last_beacon &&
                        group.last_beacon->from() == parcel->from() &&
                        std::ranges::equal(first, group.last_beacon->datagram(0));
    if (beacon && !repeat) group.last_beacon = parcel;
    const bool shared = !group.sharers.empty() && wire::kind_of(first) == wire::Kind::kMedia;
    if (shared) group.sharers.front()->offer(now, parcel, group.address);
    if (shared && group.sharers.size() == group.members.size()) continue;
    auto ahead = group.members.begin();
    for (std::size_t i = 0; repeat && i < std::min(kFetchedAhead, group.members.size()); ++i) {
      (*ahead++)->prefetch_for_repeat();
    }
    for (Port::State* port : group.members) {
      if (repeat && ahead != group.members.end()) (*ahead++)->prefetch_for_repeat();
      if (shared && port->shares_film) continue;
      repeat ? port->offer_repeat(now, parcel, group.last_beacon, group.address)
             : port->offer(now, parcel, group.address);
    }
  }
}

void Udp::State::join(Channel channel, Port::State& port) {
  if (const auto old = port.groups.find(channel.group); old != port.groups.end()) {
    if (old->second == channel.source) return;
    leave(channel.group, port);
  }
  Group& group = groups_[channel];
  if (overlay_) {
    overlay_->join(channel.group);
  } else if (group.members.empty()) {
    group.own_ip = port.address.ip;
    listen(channel, group);
    mend_timer_.set(std::min(mend_timer_.when(), Loop::now() + kRejoinEvery));
  }
  group.address = channel.group;
  group.members.insert(&port);
  if (port.shares_film) group.sharers.push_back(&port);
  port.groups[channel.group] = channel.source;
}

void Udp::State::leave(Address address, Port::State& port) {
  const auto joined = port.groups.extract(address);
  if (!joined) return;
  const Channel channel{address, joined.mapped()};
  Group& group = groups_.at(channel);
  group.members.erase(&port);
  std::erase(group.sharers, &port);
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
  return {
      .datagrams_received = receiver.datagrams() + receive_workers.datagrams() + lanes_datagrams,
      .datagrams_sent = sent.datagrams,
      .datagrams_lent = sent.lent,
      .bytes_sent = sent.bytes,
      .receive_overflows = receiver.overflows() + receive_workers.overflows() + lanes_overflows,
      .send_drops = sent.drops.count(),
      .join_failures = join_failures.count(),
      .groups = groups_.size(),
      .last_send_drop = sent.drops.latest(),
      .last_join_failure = join_failures.latest()};
}

std::vector<Address> Udp::State::silent_relays() const {
  return overlay_ ? overlay_->silent_relays() : std::vector<Address>();
}

}  // namespace kvod::io
