#include "base/io/udp_state.h"

namespace kvod::io {

Port::Port(Udp& udp, Address address, Emulation emulation)
    : state_(std::make_unique<State>(*udp.state_, address, std::move(emulation))) {}

Port::~Port() { state_->udp.forget(*state_); }

Address Port::address() const { return state_->address; }

void Port::drive(wire::Endpoint& endpoint) {
  state_->endpoint = &endpoint;
  state_->timer.follow([&endpoint] { return endpoint.deadline(); });
}

void Port::drive_among_many(wire::Endpoint& endpoint) {
  state_->endpoint = &endpoint;
  state_->among_many = true;
  refresh();
}

void Port::refresh() {
  state_->called = Loop::now();
  state_->refresh();
}

void Port::send(Address to, ByteView datagram) { state_->send(to, datagram); }
void Port::send(Address to, wire::Train train) { state_->send(to, std::move(train)); }

void Port::join(Address group, Address source) {
  const std::optional<line::Line>& inbound = state_->emulation.inbound;
  state_->udp.join({group, source.ip}, *state_, inbound ? inbound->joined(Loop::now()) : Time());
}

void Port::leave(Address group) { state_->udp.leave(group, *state_); }

Port::State::State(Udp::State& udp, Address address, Emulation emulation)
    : udp(udp),
      emulation(std::move(emulation)),
      lanes(std::make_shared<std::vector<Socket>>(open_lanes(address, udp.options))),
      address(bound_address(lanes->front().fd)),
      send_sockets(std::make_shared<SendSockets>(lanes, udp.options)),
      timer(udp.loop, [this](Time now) { wake(now); }),
      arriving_(udp.loop, [this](Time now, const Delivery& delivery) { deliver(now, delivery); }) {
  for (Socket& socket : *lanes) {
    if (udp.options.receive_workers > 0 && &socket - lanes->data() >= kControlLanes) {
      loans_.emplace_back(udp.receive_workers, std::shared_ptr<Socket>(lanes, &socket),
                          [this](Time now, const Haul& haul) { offer(now, haul); });
      continue;
    }
    watches_.emplace_back(udp.loop, socket.fd.get(), [this, &socket](Time now) {
      this->udp.read_unicast(now, socket, *this);
    });
  }
}

void Port::State::wake(Time now) {
  const bool had_news = !repeats_.empty() || arriving_.next() <= now;
  deliver_due(now);
  hand_over_repeats(now);
  if (!had_news || endpoint->deadline() <= now) endpoint->advance(now);
  refresh();
}

void Port::State::refresh() {
  if (among_many) timer.set(endpoint->deadline());
}

bool Port::State::hears(Address from) const {
  return endpoint != nullptr && !(emulation.deaf_to && emulation.deaf_to(from));
}

void Port::State::offer(Time now, const ParcelRef& parcel) {
  if (!hears(parcel->from())) return;
  const std::size_t count = parcel->count();
  const Time arrived = std::min(parcel->arrived().value_or(now), now);
  if (emulation.tap) emulation.tap(arrived, parcel->datagram(0), count, parcel->bytes());
  enter_line(arrived, {parcel->from(), parcel}, count);
}

// Bringing thousands of boxes into the cache for every beacon was a third of their cost.
void Port::State::offer_repeat(Time now, const ParcelRef& beacon) {
  if (!among_many || repeats_.size() == kMostRepeats) return offer(now, beacon);
  repeats_.push_back({std::min(beacon->arrived().value_or(now), now), beacon});
}

void Port::State::hand_over_repeats(Time now) {
  for (const auto& [entered, beacon] : repeats_) {
    if (!hears(beacon->from())) continue;
    for (const line::Arrival& arrival : carry(entered, beacon->from(), 1)) {
      if (arrival.at > now) {
        arriving_.add(arrival.at, {beacon->from(), beacon, {.mask = 1}});
        continue;
      }
      called = std::max(called, arrival.at);
      endpoint->receive(called, beacon->from(), beacon->datagram(0));
    }
  }
  repeats_.clear();
  called = now;
}

void Port::State::offer(Time now, const Haul& haul) {
  if (!haul.block) return offer(now, udp.receiver.copy(haul.from, haul.datagram, std::nullopt));
  if (!hears(haul.from)) return;
  for (const Haul::Run& run : haul.runs) {
    enter_line(now, {haul.from, nullptr, {haul.block, run.first}}, run.count);
  }
}

line::Arrivals Port::State::carry(Time entered, Address from, std::size_t count) {
  const bool impaired =
      emulation.inbound && (!emulation.behind_inbound || emulation.behind_inbound(from));
  return impaired ? emulation.inbound->carry(entered, count)
                  : line::Arrivals{{entered, line::all_of(count)}};
}

// For `count` datagrams from the delivery's first on.
void Port::State::enter_line(Time entered, Delivery delivery, std::size_t count) {
  for (std::size_t batch = 0; count > 0; count -= batch, delivery.packets.first += batch) {
    batch = std::min(line::kMaxBatch, count);
    for (const line::Arrival& arrival : carry(entered, delivery.from, batch)) {
      delivery.packets.mask = arrival.datagrams;
      arriving_.add(arrival.at, delivery);
    }
  }
}

void Port::State::deliver(Time now, const Delivery& delivery) {
  hand_over_repeats(now);
  if (delivery.parcel) {
    udp.delivery_arrived = delivery.parcel->arrived();
    delivery.packets.for_each([&](std::size_t index) {
      endpoint->receive(now, delivery.from, delivery.parcel->datagram(index));
    });
  } else {
    endpoint->receive_placed(now, delivery.from, delivery.packets);
  }
  refresh();
}

void Port::State::send(Address to, ByteView datagram) {
  if (emulation.shared_loss && to.is_multicast() && emulation.shared_loss->next(1) != 0) return;
  if (!emulation.outbound) {
    udp.send(*send_sockets, to, datagram);
    return;
  }
  for (const line::Arrival& arrival : emulation.outbound->carry(Loop::now(), 1)) {
    udp.leaving.add(arrival.at, {send_sockets, to, Bytes(datagram.begin(), datagram.end())});
  }
}

void Port::State::send(Address to, wire::Train train) {
  if (emulation.shared_loss && to.is_multicast() && !strike_shared(train)) return;
  udp.send(send_sockets, to, std::move(train));
}

// False if nothing is left of the train. What is struck was sent all the same, so it is metered.
bool Port::State::strike_shared(wire::Train& train) {
  const std::size_t packets = train.packets();
  decltype(train.slots) kept;
  for (std::size_t i = 0; i < packets; ++i) {
    if (emulation.shared_loss->next(1) != 0) continue;
    kept.push_back(train.slots.empty() ? static_cast<wire::PacketIndex>(i) : train.slots[i]);
  }
  if (kept.size() == packets) return true;
  udp.sender.tally().usage.count(train.purpose,
                                 train.payload_bytes() * (packets - kept.size()) / packets);
  train.slots = std::move(kept);
  return !train.slots.empty();
}

}  // namespace kvod::io
