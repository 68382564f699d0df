#include "protocol/transport/reassembly.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "base/core/random.h"
#include "protocol/transport/parity.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

wire::BlockRef random_block(BlockIndex index, std::size_t bytes) {
  auto block = std::make_shared<wire::Block>(wire::BlockName{TitleId{7}, wire::Track::kPlay, index},
                                             wire::Shape{static_cast<std::uint32_t>(bytes)});
  Random random(bytes, index);
  for (std::size_t slot = 0; slot < block->count(); ++slot) {
    for (auto& byte : block->payload(slot)) byte = static_cast<std::uint8_t>(random.next());
  }
  return block;
}

std::size_t any_size() {
  return *rc::gen::resize(100, rc::gen::oneOf(rc::gen::inRange<std::size_t>(17, 5'000),
                                              rc::gen::inRange<std::size_t>(17, 600'000)));
}

struct Receiver : Reassembler::Owner {
  explicit Receiver(ReassemblyLimits limits = {}) : reassembler(limits, *this) {}

  bool wants(Time /*now*/, const wire::BlockName& name) override {
    return std::ranges::none_of(blocks, [&](const auto& block) { return block->name() == name; });
  }
  bool urgent(Time /*now*/, const wire::BlockName& /*name*/) override { return pressed; }
  void assembled(Time /*now*/, wire::BlockRef block) override { blocks.push_back(block); }

  void hear(ByteView datagram) { reassembler.receive(now, {}, datagram); }
  void hear_all_but(const wire::Block& block, const std::vector<std::size_t>& lost) {
    for (std::size_t slot = 0; slot < block.count(); ++slot) {
      if (std::ranges::find(lost, slot) == lost.end()) hear(block.datagram(slot));
    }
  }
  std::vector<Hole> next_holes() {
    now = reassembler.deadline();
    return reassembler.take_holes(now);
  }
  bool got_only(const wire::Block& block) const {
    return blocks.size() == 1 && std::ranges::equal(blocks[0]->datagrams(), block.datagrams());
  }

  Time now{1s};
  bool pressed = true;
  Reassembler reassembler;
  std::vector<wire::BlockRef> blocks;
};

RC_GTEST_PROP(Parity, AnyPacketsOfAGroupStandInForAnyOthers, (std::uint64_t seed)) {
  const auto block = random_block(0, any_size());
  const std::size_t groups = parity_groups(block->shape());
  Random random(seed);
  const std::size_t spare = 1 + random.below(20);
  const std::size_t from = random.below(max_parity(block->shape()) - spare * groups + 1);
  const auto parity = make_parity(*block, from, spare * groups);

  std::vector<ByteView> packets;
  for (const auto& run : {block, parity}) {
    for (std::size_t slot = 0; slot < run->count(); ++slot) packets.push_back(run->datagram(slot));
  }
  for (std::size_t left = packets.size(); left > 1; --left) {
    std::swap(packets[left - 1], packets[random.below(left)]);
  }
  Receiver receiver;
  std::vector<std::size_t> dropped(groups);
  for (const ByteView packet : packets) {
    if (dropped[wire::read_header(packet)->index % groups]++ < spare) continue;
    receiver.hear(packet);
    if (random.chance(0.1)) receiver.hear(packet);
  }
  RC_ASSERT(receiver.got_only(*block));
}

TEST(Reassembly, KeepsABlockThatCameInPlaceAndMendsIt) {
  const auto block = random_block(0, 20'000);
  const auto placed =
      std::make_shared<wire::Block>(wire::Block::Blank(), block->name(), block->shape());
  std::ranges::copy(block->datagrams(), placed->datagrams().begin());
  std::ranges::fill(placed->datagrams().first(2 * block->shape().datagram()), 0xEE);

  Receiver receiver;
  receiver.reassembler.receive(
      receiver.now, {}, wire::Packets::in_place(placed, 2, wire::all_of(block->count() - 2)));
  EXPECT_THAT(receiver.next_holes().at(0).packets, ElementsAre(0, 1));
  receiver.hear(block->datagram(1));
  receiver.hear(make_parity(*block, 0, 1)->datagram(0));
  ASSERT_TRUE(receiver.got_only(*block));
  EXPECT_EQ(receiver.blocks[0], placed);
}

// One receiver takes whole trains, one takes their datagrams singly, and one only counts them.
RC_GTEST_PROP(Reassembly, TakesATrainAsItTakesItsPackets, (std::uint64_t seed)) {
  const auto block = random_block(0, any_size());
  const std::size_t stride = block->shape().datagram();
  const auto parity = make_parity(*block, 0, 5);
  Bytes sent(block->datagrams().begin(), block->datagrams().end());
  sent.insert(sent.end(), parity->datagrams().begin(), parity->datagrams().end());
  Random random(seed);
  Receiver by_train;
  Receiver singly;
  Receiver counting({.keeps_payloads = false});
  while (singly.blocks.empty()) {
    const ByteView train = ByteView(sent).subspan(random.below(sent.size() / stride) * stride);
    const auto packets = wire::Packets::read(train, stride, random.next() | random.next()).value();
    by_train.reassembler.receive(by_train.now, {}, packets);
    counting.reassembler.receive(counting.now, {}, packets);
    packets.for_each([&](wire::PacketIndex, ByteView datagram) { singly.hear(datagram); });
    for (const Receiver* other : {&by_train, &counting}) {
      RC_ASSERT(other->blocks.size() == singly.blocks.size());
      RC_ASSERT(other->reassembler.counters().unwanted == singly.reassembler.counters().unwanted);
      RC_ASSERT(other->reassembler.counters().mended == singly.reassembler.counters().mended);
    }
  }
  RC_ASSERT(by_train.got_only(*block));
  RC_ASSERT(counting.blocks[0]->name() == block->name() && counting.blocks[0]->count() == 0U);
}

RC_GTEST_PROP(Reassembly, AsksUntilABlockIsWhole, (std::uint64_t seed)) {
  const auto block = random_block(0, any_size());
  Random random(seed);
  const double loss = random.between(0, 0.3);
  Receiver receiver({.give_up = 1h});
  const auto send = [&](const wire::Block& run, std::size_t slot) {
    if (!random.chance(loss)) receiver.hear(run.datagram(slot));
  };
  const auto parity = make_parity(*block, 0, 3);
  receiver.hear(block->datagram(0));
  for (std::size_t slot = 0; slot < block->count(); ++slot) send(*block, slot);
  for (std::size_t slot = 0; slot < parity->count(); ++slot) send(*parity, slot);
  while (receiver.reassembler.deadline() != kNever) {
    for (const Hole& hole : receiver.next_holes()) {
      receiver.now += 10ms;
      for (const auto slot : hole.packets) send(*block, slot);
    }
  }
  RC_ASSERT(receiver.got_only(*block));
}

TEST(Reassembly, AsksOnlyForWhatParityCannotMend) {
  const auto block = random_block(0, 20 * wire::kMaxPayload);
  Receiver receiver;
  receiver.hear_all_but(*block, {3, 9, 15});
  receiver.hear_all_but(*make_parity(*block, 0, 2), {});
  EXPECT_THAT(receiver.reassembler.take_holes(receiver.now), IsEmpty());

  std::vector<Hole> holes;
  while (holes.empty()) holes = receiver.next_holes();
  ASSERT_EQ(holes.size(), 1);
  EXPECT_THAT(holes[0].packets, ElementsAre(3));
  receiver.hear(block->datagram(3));
  EXPECT_TRUE(receiver.got_only(*block));
  EXPECT_EQ(receiver.reassembler.counters().mended, 2);
}

TEST(Reassembly, WaitsLongerWhileMoreOfABlockMayCome) {
  const auto block = random_block(0, 100 * wire::kMaxPayload);
  const auto wait_for = [&](bool pressed, std::size_t packets, bool parity_before) {
    Receiver receiver;
    receiver.pressed = pressed;
    if (parity_before) {
      const auto earlier = random_block(1, block->shape().bytes);
      receiver.hear_all_but(*earlier, {});
      receiver.hear_all_but(*make_parity(*earlier, 0, 14), {});
    }
    for (std::size_t slot = 1; slot < packets; ++slot) receiver.hear(block->datagram(slot));
    const Time heard = receiver.now;
    while (receiver.next_holes().empty()) continue;
    return receiver.now - heard;
  };
  EXPECT_LT(wait_for(false, 100, false), 100ms);
  EXPECT_GT(wait_for(false, 45, false), 200ms);
  EXPECT_GT(wait_for(false, 100, true), 200ms);
  EXPECT_LT(wait_for(true, 100, false), 10ms);
  EXPECT_LT(wait_for(true, 98, false), 60ms);
  EXPECT_LT(wait_for(true, 45, true), 300ms);
}

TEST(Reassembly, AsksForNothingThatIsStillOnItsWayInAPacedBlock) {
  for (const auto& [train, pause] : {std::pair(8, 14ms), {43, 15ms}, {43, 160ms}}) {
    Receiver receiver;
    const auto block = random_block(0, 252 * wire::kMaxPayload);
    for (std::size_t slot = 0; slot < block->count(); ++slot) {
      const Time next = receiver.now + (slot % train == 0 ? pause : 0ms);
      while (receiver.reassembler.deadline() <= next) ASSERT_THAT(receiver.next_holes(), IsEmpty());
      receiver.now = next;
      receiver.hear(block->datagram(slot));
    }
    EXPECT_TRUE(receiver.got_only(*block));
  }
}

TEST(Reassembly, AsksOnceForEachLossOnceALongPathHasAnsweredTwice) {
  constexpr Duration kRoundTrip = 60ms;
  Receiver receiver;
  std::vector<std::size_t> asks;
  for (BlockIndex index = 0; index < 4; ++index) {
    const auto block = random_block(index, 20'000);
    receiver.hear_all_but(*block, {3});
    asks.push_back(receiver.next_holes().size());
    const Time answered_at = receiver.now + kRoundTrip;
    while (receiver.reassembler.deadline() < answered_at) {
      asks.back() += receiver.next_holes().size();
    }
    receiver.now = answered_at;
    for (std::size_t ask = 0; ask < asks.back(); ++ask) receiver.hear(block->datagram(3));
  }
  EXPECT_EQ(receiver.blocks.size(), 4);
  EXPECT_THAT(asks, ElementsAre(3, 1, 1, 1));
}

TEST(Reassembly, BacksOffAndThenGivesUp) {
  Receiver receiver;
  receiver.hear_all_but(*random_block(0, 5'000), {1});
  std::size_t asks = 0;
  while (receiver.reassembler.deadline() != kNever) asks += receiver.next_holes().size();
  EXPECT_GT(asks, 10);
  EXPECT_LT(asks, 20);
  EXPECT_EQ(receiver.reassembler.counters().abandoned, 1);
}

TEST(Reassembly, DropsTheIdlestBlockWhenFull) {
  Receiver receiver({.bytes = 25'000});
  for (const BlockIndex index : {0, 1, 2}) {
    receiver.now += 1ms;
    receiver.hear(random_block(index, 10'000)->datagram(0));
  }
  EXPECT_FALSE(receiver.reassembler.has_part_of({TitleId{7}, wire::Track::kPlay, 0}));
  EXPECT_TRUE(receiver.reassembler.has_part_of({TitleId{7}, wire::Track::kPlay, 1}));
}

TEST(Reassembly, CountsPacketsThatFitNoBlock) {
  const auto block = random_block(0, 5'000);
  Receiver receiver;
  receiver.hear(block->datagram(0).first(100));
  receiver.hear(wire::Block(block->name(), block->shape(), 60'000, 1).datagram(0));
  receiver.hear(block->datagram(0));
  receiver.hear(random_block(0, 9'000)->datagram(1));
  receiver.hear_all_but(*block, {});
  EXPECT_EQ(receiver.reassembler.counters().malformed, 3);
  EXPECT_TRUE(receiver.got_only(*block));
}

}  // namespace
}  // namespace kvod::transport
