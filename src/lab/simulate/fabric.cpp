#include "lab/simulate/fabric.h"

#include <bit>

#include "base/core/error.h"

namespace kvod::lab::simulate {

bool Fabric::is_cut(const Port& sender, const Port& receiver) const {
  return std::ranges::any_of(cuts, [&](const Cut& cut) {
    const auto severs = [&](const Port& other) { return !cut.from || cut.from == other.role(); };
    return (cut.target == &sender && severs(receiver)) ||
           (cut.target == &receiver && !cut.one_way && severs(sender));
  });
}

Port::Port(Fabric& fabric, Host& host, const Spec& spec)
    : fabric_(fabric),
      host_(host),
      address_(spec.address),
      role_(spec.role),
      inbound_(spec.line, Random(spec.seed, 1)),
      outbound_(spec.line, Random(spec.seed, 2)),
      shared_loss_(spec.shared_loss, 1, Random(spec.seed, 3)) {
  fabric.ports_[address_] = this;
}

ByteView Port::Parcel::operator[](std::size_t index) const {
  if (!train.block) return datagram;
  return train.block->datagram(train.slots.empty() ? index : train.slots[index]);
}

void Port::send(Address to, ByteView datagram) {
  ensure(datagram.size() <= wire::kMaxDatagram, "a datagram fits the MTU");
  const auto parcel = std::make_shared<Parcel>(address_);
  parcel->datagram.assign(datagram.begin(), datagram.end());
  dispatch(to, parcel);
}

void Port::send(Address to, wire::Train train) {
  traffic_[train.purpose] += train.payload_bytes();
  dispatch(to, std::make_shared<Parcel>(address_, Bytes(), std::move(train)));
}

void Port::dispatch(Address to, const ParcelRef& parcel) {
  for (std::size_t first = 0; first < parcel->count(); first += line::kMaxBatch) {
    const std::size_t count = std::min(parcel->count() - first, line::kMaxBatch);
    if (!to.is_multicast()) {
      const auto port = fabric_.ports_.find(to);
      if (port != fabric_.ports_.end()) carry(*port->second, parcel, first, line::all_of(count));
      continue;
    }
    const line::Mask alive = line::all_of(count) & ~shared_loss_.next(count);
    const auto group = fabric_.groups_.find(to);
    if (group == fabric_.groups_.end()) continue;
    for (const auto& [member, since] : group->second) {
      if (since <= fabric_.scheduler_.now()) carry(*member, parcel, first, alive);
    }
  }
}

void Port::carry(Port& receiver, const ParcelRef& parcel, std::size_t first, line::Mask alive) {
  if (fabric_.is_cut(*this, receiver)) return;
  Scheduler& scheduler = fabric_.scheduler_;
  line::Line& line = role_ == Role::kBoxes ? outbound_ : receiver.inbound_;
  const std::size_t count = std::min(parcel->count() - first, line::kMaxBatch);
  for (const line::Arrival& arrival : line.carry(scheduler.now(), count)) {
    const line::Mask arriving = arrival.datagrams & alive;
    if (arriving == 0) continue;
    scheduler.at(arrival.at, [&host = receiver.host_, parcel, first, arriving] {
      host.run([&host, parcel, first, arriving](Time now) {
        for (line::Mask left = arriving; left != 0; left &= left - 1) {
          host.endpoint().receive(now, parcel->from, (*parcel)[first + std::countr_zero(left)]);
        }
      });
    });
  }
}

void Port::join(Address group, Address /*source*/) {
  if (std::ranges::count(groups_, group) > 0) return;
  groups_.push_back(group);
  ++joins_;
  fabric_.groups_[group].push_back({this, inbound_.joined(fabric_.scheduler_.now())});
}

void Port::leave(Address group) {
  if (std::erase(groups_, group) == 0) return;
  std::erase_if(fabric_.groups_.at(group),
                [this](const Fabric::Member& member) { return member.port == this; });
}

void Port::leave_all() {
  while (!groups_.empty()) leave(groups_.back());
}

}  // namespace kvod::lab::simulate
