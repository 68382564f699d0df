#pragma once

#include <map>
#include <set>

#include "protocol/transport/meters.h"
#include "protocol/transport/send/sender.h"
#include "protocol/transport/send/test_lanes.h"

namespace kvod::transport::test {

inline constexpr TitleId kTitle{1};
inline constexpr Seconds kBlock = 0.48;
inline constexpr BlockIndex kBlocks = 10'000;
inline constexpr Address kFirstGroup{0xEF000000, 5000};

// A sender, and boxes 1, 2, ... that follow their groups at once unless they are `deaf`. A group
// goes on reaching a box for 2 s after it has left, and each line has a rate and a queue.
class Plant final : wire::Network, BlockSource, Sender::Listener {
 public:
  struct Box {
    std::map<Address, Time> groups;  // and until when each flows
    std::map<BlockIndex, std::size_t> packets;
    std::map<BlockIndex, double> sent_alone;  // copies, without repair
    std::map<BlockIndex, Time> whole_at;
    std::vector<BlockIndex> blocks;  // as they became whole, without repair
    std::size_t repaired = 0;        // packets
    Time queue_empty_at;
    double longest_queue = 0;  // bytes
  };

  Plant(double streams, ReceiverId box_count, double kbps = 600, TestLanes::Spec lanes = {})
      : hop{Hop::Kind::kPlant, from_streams(streams), kbps, {kFirstGroup, 1000}},
        lanes_(now, *this, lanes),
        sender(hop, directory_, *this, *this, *this, counters, &lanes_) {
    directory_.put(
        {.id = kTitle, .name = "film", .timeline = {.extent = {.end = 12 * FrameIndex{kBlocks}}}});
    for (ReceiverId box = 1; box <= box_count; ++box) sender.add_receiver(box, {box, 1}, 1);
  }

  // The stream is at `position` now.
  Phase open(std::uint32_t stream, Seconds position) {
    const Phase phase = Phase::passing(position, now);
    sender.open(now, StreamId{stream}, kTitle, Track::kPlay, phase);
    return phase;
  }
  void ride(std::uint32_t stream, ReceiverId box, BlockIndex from, BlockIndex until = kBlocks) {
    sender.ride(now, StreamId{stream}, sharing::RiderId{box}, BlockRange{from, until});
  }
  void show(ReceiverId box, Seconds position) {
    sender.show(sharing::RiderId{box}, Phase::passing(position, now));
  }
  bool ask(ReceiverId box, BlockIndex block, const std::vector<wire::PacketIndex>& packets = {}) {
    return sender.repair(now, box, {kTitle, Track::kPlay, block}, {packets.begin(), packets.end()});
  }

  void run(Duration length) {
    const Time until = now + length;
    for (Time next; (next = std::min(sender.deadline(), lanes_.deadline())) <= until;) {
      now = std::max(now, next);
      lanes_.advance();
      if (sender.deadline() <= now) sender.advance(now);
      for (const ReceiverId box : std::exchange(regrouped_, {})) {
        if (!deaf.contains(box)) sender.receiver(box).confirm(sender.receiver(box).version());
      }
    }
    now = until;
  }

  const Hop hop;
  Time now{std::chrono::seconds(1000)};
  Counters counters;
  std::map<ReceiverId, Box> boxes;
  std::set<ReceiverId> deaf;
  std::set<BlockIndex> absent;
  std::set<BlockIndex> overdue_blocks;
  Seconds swing = 0;          // by how much blocks are larger and smaller than usual, in turn
  double busiest_second = 0;  // in streams
  std::size_t trains = 0;
  std::vector<Time> multicast_at;

 private:
  void send(Address /*to*/, ByteView /*datagram*/) override {}
  void join(Address /*group*/, Address /*source*/) override {}
  void leave(Address /*group*/) override {}
  void send(Address to, wire::Train train) override {
    ++trains;
    last_second_.add(now, train.payload_bytes() / hop.stream_bytes());
    busiest_second = std::max(busiest_second, last_second_.sum(now));
    if (!to.is_multicast()) return deliver(boxes[to.ip], train, true);
    multicast_at.push_back(now);
    for (auto& [id, box] : boxes) {
      if (box.groups.contains(to) && now < box.groups[to]) deliver(box, train, false);
    }
  }

  void deliver(Box& box, const wire::Train& train, bool alone) const {
    const wire::Shape shape = train.block->shape();
    const auto bytes = static_cast<double>(train.packets() * shape.payload());
    box.queue_empty_at = std::max(box.queue_empty_at, now) +
                         to_duration(bytes / hop.line_bytes(sharing::kUsualLine));
    box.longest_queue = std::max(box.longest_queue, to_seconds(box.queue_empty_at - now) *
                                                        hop.line_bytes(sharing::kUsualLine));
    if (train.purpose == wire::Purpose::kRepair) box.repaired += train.packets();
    if (train.purpose == wire::Purpose::kRepair || train.purpose == wire::Purpose::kParity) return;
    const BlockIndex block = train.block->name().index;
    const double copies = bytes / static_cast<double>(shape.packets() * shape.payload());
    if (alone) box.sent_alone[block] += copies;
    box.packets[block] += train.packets();
    if (box.packets[block] < shape.packets()) return;
    box.packets[block] -= shape.packets();
    box.blocks.push_back(block);
    box.whole_at.try_emplace(block, now);
  }

  wire::BlockRef find(Time /*now*/, const wire::BlockName& name) override {
    if (absent.contains(name.index)) return nullptr;
    const Seconds film = kBlock + (name.index % 2 == 0 ? swing : -swing);
    const auto bytes = static_cast<std::uint32_t>(film * hop.stream_bytes() + wire::kTagBytes);
    return std::make_shared<wire::Block>(wire::Block::Blank(), name, wire::Shape{bytes});
  }
  void expect(Time /*now*/, const wire::BlockName& /*name*/) override {}
  void overdue(Time /*now*/, const wire::BlockName& name) override {
    overdue_blocks.insert(name.index);
  }

  void regrouped(const Receiver& box, Address group, bool member) override {
    regrouped_.insert(box.id());
    if (deaf.contains(box.id())) return;
    boxes[box.id()].groups[group] = member ? kNever : now + std::chrono::seconds(2);
  }

  Directory directory_;
  TestLanes lanes_;
  std::set<ReceiverId> regrouped_;
  SlidingWindow last_second_{std::chrono::seconds(1)};

 public:
  Sender sender;
};

}  // namespace kvod::transport::test
