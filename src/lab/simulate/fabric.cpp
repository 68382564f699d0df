#include "lab/simulate/fabric.h"

#include <bit>

#include "base/core/error.h"
#include "protocol/wire/steering.h"

namespace kvod::lab::simulate {

Port::Port(Fabric& fabric, Host& host, Address address, Role role)
    : fabric_(fabric), host_(host), address_(address), role_(role) {
  fabric.ports_[address_] = this;
}

ByteView Port::Parcel::operator[](std::size_t index) const {
  if (!train.block) return datagram;
  return train.block->datagram(train.slots.empty() ? index : train.slots[index]);
}

Lane Port::Parcel::lane() const {
  const std::optional<wire::Kind> kind = wire::kind_of(datagram);
  if (kind == wire::Kind::kLink) return Lane::kLinks;
  return kind == wire::Kind::kSession ? Lane::kBoxes : Lane::kFilm;
}

void Port::charge(Host& thread, const Parcel& parcel, std::size_t datagrams) {
  Cpu* const cpu = thread.cpu();
  if (cpu == nullptr) return;
  const Time now = fabric_.scheduler_.now();
  parcel.train.block ? cpu->charge_packets(now, *parcel.train.block, datagrams)
                     : cpu->charge_message(now);
}

void Port::send(Address to, ByteView datagram, Host& thread) {
  ensure(datagram.size() <= wire::kMaxDatagram, "a datagram fits the MTU");
  const auto parcel = std::make_shared<Parcel>(address_);
  parcel->datagram.assign(datagram.begin(), datagram.end());
  charge(thread, *parcel, 1);
  dispatch(to, parcel);
}

void Port::send(Address to, wire::Train train, Host& thread) {
  traffic_[train.purpose] += train.payload_bytes();
  const auto parcel = std::make_shared<Parcel>(address_, Bytes(), std::move(train));
  charge(thread, *parcel, parcel->count());
  dispatch(to, parcel);
}

// A line's queue must meet batches in the order in which they reach it, whoever sent them. So one
// that has to wait for its link waits here. Nodes queue nothing that they hear.
void Port::dispatch(Address to, const std::shared_ptr<const Parcel>& parcel) {
  const auto found = fabric_.ports_.find(to);
  Port* const receiver = found == fabric_.ports_.end() ? nullptr : found->second;
  const std::optional<Role> role =
      to.is_multicast() ? std::nullopt
                        : std::optional(receiver != nullptr ? receiver->role_ : Role::kBoxes);
  const bool to_boxes = role.value_or(listeners_of(role_)) == Role::kBoxes;
  const Time now = fabric_.scheduler_.now();
  for (std::size_t first = 0; first < parcel->count(); first += wire::kMaxBatch) {
    const std::size_t count = std::min(parcel->count() - first, wire::kMaxBatch);
    const bool media = parcel->train.block != nullptr;
    for (const line::Batch& batch :
         depart(line::Batch::at_once(now, count, parcel->bytes_each(), media), role)) {
      if (batch.datagrams == 0 || (role && receiver == nullptr)) continue;
      auto go = [this, to, receiver, flight = Flight{parcel, first, batch}] {
        receiver != nullptr ? carry(*receiver, flight, {}) : fan_out(to, flight);
      };
      to_boxes&& batch.from > now ? fabric_.scheduler_.at(batch.from, std::move(go)) : go();
    }
  }
}

void Port::fan_out(Address group, const Flight& flight) {
  const auto members = fabric_.groups_.find(group);
  if (members == fabric_.groups_.end()) return;
  const Time now = fabric_.scheduler_.now();
  for (const auto& [member, source, membership] : members->second) {
    if (source.ip != address_.ip || !membership.flows(now)) continue;
    membership.is_wanted(now) ? carry(*member, flight, group)
                              : member->arrive_unwanted(flight.batch, group);
  }
}

Host& Port::reader_of(const Parcel& parcel) {
  if (role_ != Role::kAccess || host_.threads() == 0) return host_;
  const std::optional<std::size_t> lane = wire::lane_of(parcel.datagram, host_.threads());
  return lane ? host_.thread(*lane) : host_;
}

void Port::carry(Port& receiver, const Flight& flight, std::optional<Address> group) {
  for (const auto& [at, datagrams] : receiver.arrive(flight.batch, role_, group)) {
    fabric_.scheduler_.at(
        at, [&receiver, parcel = flight.parcel, first = flight.first, arriving = datagrams] {
          Host& reader = receiver.reader_of(*parcel);
          auto read = [&receiver, &reader, parcel, first, arriving](Time now) {
            receiver.charge(reader, *parcel, std::popcount(arriving));
            wire::Endpoint& endpoint = reader.endpoint();
            for (wire::Mask left = arriving; left != 0; left &= left - 1) {
              endpoint.receive(now, parcel->from, (*parcel)[first + std::countr_zero(left)]);
            }
          };
          reader.run(std::move(read), parcel->lane());
        });
  }
}

std::vector<Fabric::Member>::iterator Port::place_in(Address group) {
  std::vector<Fabric::Member>& members = fabric_.groups_[group];
  const Time now = fabric_.scheduler_.now();
  std::erase_if(members,
                [now](const Fabric::Member& one) { return one.membership.until() <= now; });
  const auto place = std::ranges::find(members, this, &Fabric::Member::port);
  return place != members.end() ? place : members.insert(place, {this});
}

void Port::join(Address group, Address source) {
  if (std::ranges::count(groups_, group) == 0) {
    groups_.push_back(group);
    ++joins_;
  }
  if (!impairment().multicast) return;
  const auto place = place_in(group);
  place->source = source;
  place->membership.join(fabric_.scheduler_.now(), impairment());
}

void Port::leave(Address group) {
  if (std::erase(groups_, group) == 0) return;
  place_in(group)->membership.leave(fabric_.scheduler_.now(), impairment());
}

void Port::leave_all() {
  while (!groups_.empty()) leave(groups_.back());
}

Port::Departures BoxPort::depart(const line::Batch& batch, std::optional<Role> /*to*/) {
  Departures departures;
  for (const auto& [at, datagrams] : outbound_.carry(batch)) {
    departures.push_back({at, at, datagrams, batch.bytes, batch.media});
  }
  return departures;
}

}  // namespace kvod::lab::simulate
