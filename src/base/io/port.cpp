#include "base/io/udp_state.h"

namespace kvod::io {

Port::Port(Udp& udp, Address address) : state_(std::make_unique<State>(*udp.state_, address)) {}

Port::~Port() { state_->udp.forget(*state_); }

Address Port::address() const { return state_->address; }

void Port::drive(wire::Endpoint& endpoint) {
  state_->endpoint = &endpoint;
  state_->timer.follow([&endpoint] { return endpoint.deadline(); });
}

void Port::drive_among_many(wire::Endpoint& endpoint) {
  state_->endpoint = &endpoint;
  state_->among_many = true;
  state_->called = Loop::now();
  state_->refresh();
}

// Beacons that wait through an owner's call lose their times, which a box takes for a break.
void Port::refresh() {
  state_->called = Loop::now();
  state_->prompt_until = state_->called + std::chrono::seconds(1);
  state_->refresh();
}

void Port::prefetch_by(std::function<void(Footprint&, Footprint&)> outline) {
  state_->outline = std::move(outline);
}

void Port::sleep_amid_beacons(std::function<Time()> deadline) {
  state_->deadline_amid_beacons = std::move(deadline);
}

void Port::share_film() { state_->shares_film = true; }

void Port::listen_through(wire::Inlet& inlet) { state_->inlet = &inlet; }

void Port::send(Address to, ByteView datagram) {
  state_->udp.send(state_->send_sockets, to, datagram);
}

void Port::send(Address to, wire::Train train) {
  state_->udp.send(state_->send_sockets, to, train);
}

void Port::join(Address group, Address source) { state_->udp.join({group, source.ip}, *state_); }
void Port::leave(Address group) { state_->udp.leave(group, *state_); }
Time Port::arrival(Time now) const { return state_->arrived.value_or(now); }

Time Port::caught_up_at(Time now) const {
  const Udp::State& udp = state_->udp;
  return std::min({now, udp.loop.behind_since(), udp.joiner ? udp.joiner->behind_since() : kNever});
}

Port::State::State(Udp::State& udp, Address address)
    : udp(udp),
      lanes(std::make_shared<std::vector<Socket>>(open_lanes(address, udp.options))),
      address(bound_address(lanes->front().fd)),
      send_sockets(lanes, udp.options),
      timer(udp.loop, [this](Time now) { wake(now); }),
      arriving_(udp.loop, [this](Time now, const Delivery& delivery) { deliver(now, delivery); }) {
  for (Socket& socket : std::span(*lanes).first(udp.options.lanes)) {
    if (udp.options.receive_workers > 0 && &socket - lanes->data() >= kControlLanes) {
      loans_.emplace_back(udp.receive_workers, std::shared_ptr<Socket>(lanes, &socket),
                          [this](Time now, const Haul& haul) { offer(now, haul); });
      continue;
    }
    watches_.emplace_back(udp.loop, socket.fd.get(), [this, &socket](Time now) {
      this->udp.read_unicast(now, socket, *this);
    });
    // A node's links, boxes and unicast film must not wait their turn among thousands of groups.
    if (lanes->size() > 1) watches_.back().make_urgent();
  }
}

void Port::State::wake(Time now) {
  prefetch(now);
  const bool had_news = !repeats_.empty() || arriving_.next() <= now;
  deliver_due(now);
  hand_over_repeats(now);
  if (!had_news || endpoint->deadline() <= now) endpoint->advance(now);
  refresh();
  if (outline) retrace();
}

void Port::State::prefetch(Time now) const {
  if (now == called) return;
  endpoint_footprint.prefetch();
  if (!repeats_.empty()) inlet_footprint.prefetch();
}

void Port::State::retrace() {
  inlet_footprint.clear();
  endpoint_footprint.clear();
  inlet_footprint.add(*this);
  endpoint_footprint.add(*this);
  outline(inlet_footprint, endpoint_footprint);
}

void Port::State::refresh() {
  if (among_many) timer.set(endpoint->deadline());
  if (deadline_amid_beacons) may_sleep_until_ = deadline_amid_beacons();
}

void Port::State::offer(Time now, const ParcelRef& parcel, std::optional<Address> group) {
  const Time arrived = std::min(parcel->arrived().value_or(now), now);
  const ByteView first = parcel->datagram(0);
  enter({arrived, parcel->from(), group, parcel->count(), first.size(),
         wire::kind_of(first) == wire::Kind::kMedia},
        {parcel->from(), parcel});
}

// Bringing thousands of boxes into the cache for every beacon was a third of their cost.
void Port::State::offer_repeat(Time now, const ParcelRef& repeat, const ParcelRef& beacon,
                               Address group) {
  const bool may_wait = among_many && now >= prompt_until && repeats_.size() < kMostRepeats;
  if (!may_wait) return offer(now, repeat, group);
  const Time entered = std::min(repeat->arrived().value_or(now), now);
  repeats_.push_back({entered, beacon, group});
  // No box minds a shorter silence.
  constexpr Duration kSilence = std::chrono::milliseconds(160);
  timer.set(std::max(timer.when(), std::min(may_sleep_until_, entered + kSilence)));
}

void Port::State::prefetch_for_repeat() const {
  kvod::prefetch(&timer, sizeof timer);
  kvod::prefetch(&prompt_until, sizeof prompt_until);
  kvod::prefetch(&may_sleep_until_, sizeof may_sleep_until_ + sizeof repeats_);
}

void Port::State::hand_over_repeats(Time now) {
  for (const auto& [entered, beacon, group] : repeats_) {
    for (const wire::Arrival& arrival :
         admit({entered, beacon->from(), group, 1, beacon->bytes()})) {
      if (arrival.at > now) {
        arriving_.add(arrival.at,
                      {.from = beacon->from(), .parcel = beacon, .arrived = arrival.at});
        continue;
      }
      called = std::max(called, arrival.at);
      endpoint->receive(called, beacon->from(), beacon->datagram(0));
    }
  }
  repeats_.clear();
  called = now;
}

void Port::State::offer(Time now, const Haul& haul, std::optional<Address> group) {
  if (!haul.block) {
    return offer(now, udp.receiver.copy(haul.from, haul.datagram, haul.arrived), group);
  }
  for (const Haul::Run& run : haul.runs) {
    enter({now, haul.from, group, run.count, haul.block->shape().datagram(), true},
          {haul.from, nullptr, haul.block, run.first});
  }
}

wire::Arrivals Port::State::admit(const wire::Inlet::Offer& offer) {
  if (endpoint == nullptr) return {};
  return inlet != nullptr ? inlet->admit(offer)
                          : wire::Arrivals{{offer.at, wire::all_of(offer.count)}};
}

// For the offer's datagrams, however many, from the delivery's first on.
void Port::State::enter(wire::Inlet::Offer offer, Delivery delivery) {
  for (std::size_t left = offer.count; left > 0;
       left -= offer.count, delivery.first += offer.count) {
    offer.count = std::min(wire::kMaxBatch, left);
    for (const wire::Arrival& arrival : admit(offer)) {
      if (arrival.datagrams == 0) continue;
      delivery.datagrams = arrival.datagrams;
      delivery.arrived = arrival.at;
      arriving_.add(arrival.at, delivery);
    }
  }
}

void Port::State::deliver(Time now, const Delivery& delivery) {
  prefetch(now);
  hand_over_repeats(now);
  // One that came after the turn began was offered as of then.
  const Time stamp = delivery.parcel ? delivery.parcel->arrived().value_or(Time{}) : Time{};
  arrived = std::max(delivery.arrived, stamp);
  if (delivery.parcel) {
    deliver_parcel(now, delivery);
  } else {
    endpoint->receive_packets(
        now, delivery.from,
        wire::Packets::in_place(delivery.block, delivery.first, delivery.datagrams));
  }
  refresh();
}

void Port::State::deliver_parcel(Time now, const Delivery& delivery) {
  const Parcel& parcel = *delivery.parcel;
  udp.delivery_arrived = parcel.arrived();
  if (const std::optional<wire::Packets>& all = parcel.packets()) {
    const int lost = std::countr_zero(delivery.datagrams);
    wire::Packets packets = *all;
    packets.first.index += lost;
    packets.start += lost * parcel.stride();
    packets.mask = delivery.datagrams >> lost;
    return endpoint->receive_packets(now, delivery.from, packets);
  }
  for (wire::Mask left = delivery.datagrams; left != 0; left &= left - 1) {
    endpoint->receive(now, delivery.from, parcel.datagram(delivery.first + std::countr_zero(left)));
  }
}

}  // namespace kvod::io
