#include "lab/emulator/node_link.h"

#include <bit>

#include "base/io/lane_port.h"

namespace kvod::emulator {
namespace {

// A loop naps for up to this long, so to hold a packet for less would only make it later than that.
constexpr Duration kShortestHold = std::chrono::milliseconds(5);

wire::Train part_of(const wire::Train& train, std::size_t first, wire::Mask packets) {
  wire::Train part = train;
  part.slots.clear();
  for (; packets != 0; packets &= packets - 1) {
    const std::size_t index = first + std::countr_zero(packets);
    part.slots.push_back(train.slots.empty() ? static_cast<wire::PacketIndex>(index)
                                             : train.slots[index]);
  }
  return part;
}

}  // namespace

NodeLink::NodeLink(io::Loop& loop, io::Port& port, line::Link link,
                   absl::flat_hash_map<Address, lab::Role> nodes)
    : EmulatedPort(loop, port, link.core()), link_(std::move(link)), nodes_(std::move(nodes)) {}

class NodeLink::Lane final : public wire::Network, private wire::Inlet {
 public:
  Lane(NodeLink& link, io::Loop& loop, io::LanePort& lane)
      : link_(link), lane_(lane), departures_(loop, lane) {
    lane.listen_through(*this);
  }

  void send(Address to, wire::Train train) override {
    link_.pass(departures_, to, std::move(train));
  }
  void send(Address to, ByteView datagram) override { link_.pass(departures_, to, datagram); }
  void join(Address group, Address source) override { lane_.join(group, source); }
  void leave(Address group) override { lane_.leave(group); }
  Time arrival(Time now) const override { return lane_.arrival(now); }
  Time departure(Time now) const override { return lane_.departure(now); }

 private:
  wire::Arrivals admit(const Offer& offer) override { return link_.arrive(offer); }

  NodeLink& link_;
  wire::Network& lane_;
  Departures departures_;
};

std::unique_ptr<wire::Network> NodeLink::wrap_lane(io::Loop& loop, io::LanePort& lane) {
  return std::make_unique<Lane>(*this, loop, lane);
}

void NodeLink::impose(std::size_t id, const line::LinkFault& fault) {
  const std::lock_guard lock(mutex_);
  link_.impose(id, fault);
}

void NodeLink::lift(std::size_t id) {
  const std::lock_guard lock(mutex_);
  link_.lift(id);
}

absl::flat_hash_set<std::uint64_t> NodeLink::take_titles() {
  const std::lock_guard lock(mutex_);
  return std::exchange(titles_, {});
}

void NodeLink::be_deaf_to(absl::flat_hash_set<std::uint32_t> ips) {
  const std::lock_guard lock(mutex_);
  deaf_to_ = std::move(ips);
}

void NodeLink::send(Address to, ByteView datagram) { pass(departures(), to, datagram); }

void NodeLink::pass(Departures& way_out, Address to, ByteView datagram) {
  std::unique_lock lock(mutex_);
  const line::Batch left =
      link_.send(line::Batch::at_once(io::Loop::now(), 1, datagram.size(), false), role_of(to));
  const bool is_narrowed = link_.is_narrowed();
  lock.unlock();
  if (left.datagrams == 0) return;
  // What is held leaves as late as this process runs, and a sound link must not seem slow for that.
  is_narrowed ? way_out.send_at(left.from, kShortestHold, to, datagram)
              : way_out.send_now(to, datagram);
}

void NodeLink::send(Address to, wire::Train train) { pass(departures(), to, std::move(train)); }

void NodeLink::pass(Departures& way_out, Address to, wire::Train train) {
  sent_.count(train.purpose, train.payload_bytes());
  const std::size_t packets = train.packets();
  const std::size_t bytes = train.block->shape().datagram();
  const std::optional<lab::Role> role = role_of(to);
  for (std::size_t first = 0; first < packets; first += wire::kMaxBatch) {
    const std::size_t count = std::min(packets - first, wire::kMaxBatch);
    std::unique_lock lock(mutex_);
    if (link_.role() == lab::Role::kServer) titles_.insert(raw(train.block->name().title));
    const line::Batch left =
        link_.send(line::Batch::at_once(io::Loop::now(), count, bytes, true), role);
    lock.unlock();
    if (std::cmp_equal(std::popcount(left.datagrams), packets)) {
      return way_out.send_at(left.from, kShortestHold, to, std::move(train));
    }
    if (left.datagrams != 0) {
      way_out.send_at(left.from, kShortestHold, to, part_of(train, first, left.datagrams));
    }
  }
}

wire::Arrivals NodeLink::arrive(const Offer& offer) {
  const std::lock_guard lock(mutex_);
  if (deaf_to_.contains(offer.from.ip)) return {};
  return link_.hear(line::Batch::of(offer), role_of(offer.from).value_or(lab::Role::kBoxes),
                    offer.group.has_value());
}

std::optional<lab::Role> NodeLink::role_of(Address address) const {
  if (address.is_multicast()) return std::nullopt;
  const auto node = nodes_.find(address);
  return node == nodes_.end() ? lab::Role::kBoxes : node->second;
}

}  // namespace kvod::emulator
