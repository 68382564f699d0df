#include "protocol/transport/send/sender.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <numeric>
#include <set>

#include "base/core/random.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;
using sharing::kForever;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr TitleId kTitle{1};
constexpr double kStreamBytes = 75'000;
constexpr Seconds kBlock = 0.48;
constexpr Address kFirstGroup{0xEF000000, 5000};

// A plant with boxes 1, 2, ... that follow their groups at once unless they are `deaf`.
class Rig final : wire::Network, BlockSource, Sender::Listener {
 public:
  struct Sent {
    Time at;
    Address to;
    wire::Train train;
    std::set<ReceiverId> hearers;
  };

  explicit Rig(double streams = 100, int boxes = 4, std::int32_t block_frames = 12)
      : sender({Hop::Kind::kPlant, streams, kStreamBytes * 8 / 1000, {kFirstGroup, 100}},
               directory_, *this, *this, *this, counters) {
    directory_.put({.id = kTitle, .name = "film", .timeline = {12'000, block_frames}});
    for (ReceiverId box = 1; box <= static_cast<ReceiverId>(boxes); ++box) {
      sender.add_receiver(box, {box, 1}, 1);
    }
  }

  // The stream is at `position` now.
  void pace(std::uint32_t stream, Seconds position) {
    sender.pace(to_seconds(now), StreamId{stream}, kTitle, position - to_seconds(now), false);
  }
  void ride(std::uint32_t stream, ReceiverId box, BlockIndex from, Seconds until = kForever) {
    sender.ride(to_seconds(now), StreamId{stream}, sharing::RiderId{box}, {from * kBlock, until});
  }
  bool ask(ReceiverId box, BlockIndex block, const std::vector<wire::PacketIndex>& packets = {}) {
    return sender.repair(now, box, {kTitle, wire::Track::kPlay, block},
                         {packets.begin(), packets.end()});
  }

  void run(Duration length) {
    const Time until = now + length;
    while (sender.deadline() <= until) {
      now = std::max(now, sender.deadline());
      sender.advance(now);
      for (const ReceiverId box : std::exchange(regrouped_, {})) {
        if (!deaf.contains(box)) sender.receiver(box).confirm(now, sender.receiver(box).version());
      }
    }
    now = until;
  }

  std::vector<BlockIndex> blocks_to(ReceiverId box) const {
    std::vector<BlockIndex> blocks;
    for (const Sent& each : sent) {
      if (each.hearers.contains(box) && each.train.purpose == wire::Purpose::kService) {
        blocks.push_back(each.train.block->name().index);
      }
    }
    return blocks;
  }

  // The most payload in any `window`, in seconds of film; of all boxes if `box` is 0.
  Seconds peak(Duration window, ReceiverId box = 0) const {
    SlidingWindow sum(window);
    double most = 0;
    for (const Sent& each : sent) {
      if (box == 0 || each.hearers.contains(box)) sum.add(each.at, each.train.payload_bytes());
      most = std::max(most, sum.sum(each.at));
    }
    return most / kStreamBytes;
  }

  Time now{1000s};
  Counters counters;
  std::vector<Sent> sent;
  std::set<BlockIndex> absent;
  std::set<BlockIndex> overdue_blocks;
  std::set<ReceiverId> deaf;

 private:
  void send(Address /*to*/, ByteView /*datagram*/) override {}
  void join(Address /*group*/, Address /*source*/) override {}
  void leave(Address /*group*/) override {}
  void send(Address to, wire::Train train) override {
    sent.push_back({now, to, std::move(train), to.is_multicast() ? members_[to] : std::set{to.ip}});
  }

  wire::BlockRef find(Time /*now*/, const wire::BlockName& name) override {
    if (absent.contains(name.index)) return nullptr;
    const Seconds film = directory_.find(kTitle)->timeline.block_length();
    const auto bytes = static_cast<std::uint32_t>(film * kStreamBytes + wire::kTagBytes);
    return std::make_shared<wire::Block>(name, wire::Shape{bytes});
  }
  void expect(Time /*now*/, const wire::BlockName& /*name*/) override {}
  void overdue(Time /*now*/, const wire::BlockName& name) override {
    overdue_blocks.insert(name.index);
  }

  void regrouped(const Receiver& box, Address group, bool member) override {
    regrouped_.insert(box.id());
    members_[group].erase(box.id());
    if (member && !deaf.contains(box.id())) members_[group].insert(box.id());
  }

  Directory directory_;
  std::map<Address, std::set<ReceiverId>> members_;
  std::set<ReceiverId> regrouped_;

 public:
  Sender sender;
};

TEST(Sender, SendsEachBlockWhenItFallsDueAndThenForgetsTheStream) {
  Rig rig;
  const Time start = rig.now;
  rig.pace(1, -0.1);
  rig.ride(1, 1, 0, 3 * kBlock);
  rig.run(20s);
  ASSERT_THAT(rig.blocks_to(1), ElementsAre(0, 1, 2));
  EXPECT_NEAR(to_seconds(rig.sent[2].at - start), 0.1 + 2 * kBlock, 1e-6);
  EXPECT_EQ(rig.sender.deadline(), kNever);
}

TEST(Sender, BuildsALeadAsFastAsTheLineAllowsWithParityAtFirst) {
  Rig rig;
  const Time start = rig.now;
  rig.pace(1, 2);
  rig.ride(1, 1, 0);
  rig.run(425ms);
  EXPECT_THAT(rig.blocks_to(1), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_EQ(rig.sent[0].at, start);
  EXPECT_EQ(rig.sent[1].train.purpose, wire::Purpose::kParity);
  EXPECT_LE(rig.peak(100ms, 1), 0.8);
}

TEST(Sender, MulticastsOnceToThoseWhoHaveJoinedAndUnicastsToTheRest) {
  Rig rig;
  rig.deaf = {3};
  rig.pace(1, -0.3);
  for (const ReceiverId box : {1, 2, 3}) rig.ride(1, box, 0, 2 * kBlock);
  rig.run(2s);
  for (const ReceiverId box : {1, 2, 3}) EXPECT_THAT(rig.blocks_to(box), ElementsAre(0, 1));
  EXPECT_EQ(rig.sent.size(), 4);
  EXPECT_THAT(rig.sender.receiver(1).groups(), IsEmpty());
}

TEST(Sender, ANewcomersBurstMovesNoSharedBlock) {
  const auto multicast_times = [](bool with_newcomer) {
    Rig rig;
    rig.pace(1, 20 * kBlock - 0.3);
    for (const ReceiverId box : {1, 2}) rig.ride(1, box, 20);
    rig.run(1s);
    if (with_newcomer) rig.ride(1, 3, 0);
    rig.run(6s);
    EXPECT_LE(rig.peak(100ms, 3), 0.8);
    EXPECT_EQ(rig.blocks_to(3).size(), with_newcomer ? 34 : 0);
    std::vector<Time> times;
    for (const Rig::Sent& each : rig.sent) {
      if (each.hearers.contains(1)) times.push_back(each.at);
    }
    return times;
  };
  EXPECT_EQ(multicast_times(true), multicast_times(false));
}

TEST(Sender, ABlockTooLongForTheLineGoesInSlices) {
  Rig rig(100, 4, 40);
  rig.pace(1, 2);
  rig.ride(1, 1, 0);
  rig.run(1s);
  EXPECT_NEAR(rig.sender.sent().service / kStreamBytes, 2 * 1.6, 1e-6);
  EXPECT_LE(rig.peak(100ms, 1), 0.8);
}

TEST(Sender, ABoxInTwoGroupsThatLeaveNoGapStillGetsItsBacklog) {
  Rig rig(100, 4, 10);
  for (const std::uint32_t stream : {1, 2}) {
    rig.pace(stream, 100 * stream + 0.2 * stream);
    for (const ReceiverId box : {1, 2}) rig.ride(stream, box, 1 + 209 * stream);
  }
  rig.run(3s);
  ASSERT_EQ(rig.sender.receiver(1).groups().size(), 2);
  rig.pace(3, 1.7);
  rig.ride(3, 1, 0, 1.7);
  rig.run(3s);
  EXPECT_THAT(rig.blocks_to(1), testing::IsSupersetOf({0, 1, 2, 3, 4}));
  EXPECT_LE(rig.peak(100ms, 1), 0.8);
}

TEST(Sender, BoxesThatKeepTheirLinesBusyDoNotHoldUpTheCrowd) {
  constexpr ReceiverId kCrowd = 40;
  Rig rig(1000, kCrowd);
  rig.pace(1, 600 * kBlock - 0.2);
  for (ReceiverId box = 1; box <= kCrowd; ++box) rig.ride(1, box, 600);
  rig.run(1s);
  // Every 50 ms a block comes that one of them asked for 400 ms before.
  for (BlockIndex block = 0; block < 200; ++block, rig.run(50ms)) {
    rig.absent.insert(block + 8);
    rig.ask(2 + block % (kCrowd - 1), block + 8);
    rig.absent.erase(block);
    rig.sender.arrived(rig.now, {kTitle, wire::Track::kPlay, block});
  }
  EXPECT_GE(rig.blocks_to(1).size(), 10 / kBlock);
}

TEST(Sender, WhatWasDueStillGoesAfterTheStreamParks) {
  Rig rig;
  rig.pace(1, 2);
  rig.ride(1, 1, 0);
  rig.run(1ms);
  rig.pace(1, sharing::kParked);
  rig.run(10s);
  EXPECT_THAT(rig.blocks_to(1), ElementsAre(0, 1, 2, 3, 4));
}

TEST(Sender, WhatWasDueStillGoesAfterTheRiderSkipsAhead) {
  Rig rig;
  rig.pace(1, 3.5 * kBlock);
  rig.ride(1, 1, 0);
  rig.run(1ms);
  rig.ride(1, 1, 6);
  rig.run(2s);
  EXPECT_THAT(rig.blocks_to(1), ElementsAre(0, 1, 2, 3, 6, 7));
}

TEST(Sender, WaitsForAMissingBlockThenAsksThenGoesOnWithoutIt) {
  Rig rig;
  rig.absent = {1, 2};
  rig.pace(1, -0.01);
  rig.ride(1, 1, 0, 4 * kBlock);
  rig.run(550ms);
  EXPECT_THAT(rig.overdue_blocks, IsEmpty());
  rig.run(500ms);
  EXPECT_THAT(rig.overdue_blocks, ElementsAre(1));
  EXPECT_FALSE(rig.ask(1, 1)) << "it is on its way";

  rig.absent.erase(1);
  rig.sender.arrived(rig.now, {kTitle, wire::Track::kPlay, 1});
  rig.run(0ms);
  EXPECT_THAT(rig.blocks_to(1), ElementsAre(0, 1));
  rig.run(5s);
  EXPECT_THAT(rig.blocks_to(1), ElementsAre(0, 1, 3));
}

// Box 1 has a long patch that the budget holds to normal speed, and a later ride that waits for it.
TEST(Sender, ARideThatHasGivenWayToItsPatchDoesNotThenCrowdOutOthers) {
  Rig rig(6, 4);
  rig.pace(1, 5);
  rig.ride(1, 1, 0, 30 * kBlock);
  rig.pace(5, 100 * kBlock);
  rig.ride(5, 1, 100);
  for (ReceiverId box = 2; box <= 4; ++box) {
    rig.pace(box, -0.12 * box);
    rig.ride(box, box, 0);
  }
  rig.run(25s);
  EXPECT_THAT(rig.blocks_to(1), testing::IsSupersetOf({29, 100, 115}));
  for (const Rig::Sent& each : rig.sent) {
    if (each.to.ip == 1) continue;
    const Seconds due = 1000 + 0.12 * each.to.ip + each.train.block->name().index * kBlock;
    EXPECT_LT(to_seconds(each.at) - due, 0.3);
  }
}

TEST(Sender, BurstsDoNotSpendASecondsBudgetAtOnce) {
  Rig rig(40, 16);
  for (ReceiverId box = 1; box <= 16; ++box) {
    rig.pace(box, 100);
    rig.ride(box, box, 0);
  }
  rig.run(5s);
  EXPECT_GT(rig.peak(1s), 36);
  EXPECT_LT(rig.peak(450ms), 32);
}

TEST(Sender, IsInArrearsOnlyWhileMoreThanBurstsWaitForTheBudget) {
  Rig rig(6, 12);
  const auto arrears = [&] { return rig.sender.arrears(to_seconds(rig.now)); };
  rig.pace(1, 100);
  rig.ride(1, 1, 0);
  rig.run(3s);
  EXPECT_EQ(arrears(), 0);
  for (ReceiverId box = 2; box <= 12; ++box) {
    rig.pace(box, 2);
    rig.ride(box, box, 0);
  }
  rig.run(2s);
  EXPECT_NEAR(arrears(), 2, 0.2);
  for (ReceiverId box = 2; box <= 12; ++box) rig.sender.remove_receiver(rig.now, box);
  rig.run(5s);
  EXPECT_EQ(arrears(), 0);
}

TEST(Sender, BurstsLeaveRoomForNormalPlay) {
  Rig rig(12, 10);
  for (ReceiverId box = 1; box <= 10; ++box) {
    rig.pace(box, -0.048 * box);
    if (box <= 6) rig.ride(box, box, 0);
  }
  rig.run(2s);
  for (ReceiverId box = 7; box <= 8; ++box) {
    rig.pace(box, 40);
    rig.ride(box, box, 0);
  }
  rig.run(10s);
  EXPECT_LE(rig.peak(1s), 12);
  EXPECT_GT(rig.blocks_to(7).size(), 10 / kBlock + 4);
  for (const Rig::Sent& each : rig.sent) {
    if (each.to.ip > 6) continue;
    const Seconds due = 1000 + 0.048 * each.to.ip + each.train.block->name().index * kBlock;
    EXPECT_LT(to_seconds(each.at) - due, 0.15);
  }
}

TEST(Sender, BuildsLeadsThoughMoreStreamsLackOneThanAreSpare) {
  Rig rig(12, 8);
  for (ReceiverId box = 1; box <= 8; ++box) {
    rig.pace(box, sharing::kLead);
    rig.ride(box, box, 0);
  }
  rig.run(8s);
  for (ReceiverId box = 1; box <= 8; ++box) {
    EXPECT_GE(rig.blocks_to(box).size(), (8 + sharing::kLead) / kBlock) << "box " << box;
  }
}

TEST(Sender, WhenTheBudgetIsShortThoseWhoHoldMostFilmWait) {
  Rig rig(6, 8);
  const auto show = [&](ReceiverId box, Seconds position) {
    rig.sender.show(sharing::RiderId{box}, position - to_seconds(rig.now));
  };
  // Boxes 1 and 2 share a stream. Only the last three have their pictures close behind theirs.
  for (ReceiverId box = 1; box <= 8; ++box) {
    rig.pace(std::max(box, 2U), 0);
    rig.ride(std::max(box, 2U), box, 0);
    show(box, box <= 5 ? -20 : -sharing::kLead);
  }
  rig.run(15s);
  for (ReceiverId box = 1; box <= 8; ++box) {
    const Seconds behind = 15 - kBlock * static_cast<double>(rig.blocks_to(box).size());
    EXPECT_EQ(behind > 1, box <= 5) << "box " << box << " is behind by " << behind;
  }
}

// Boxes 1 to 12 ask more than the budget of 10, so no room is ever spare.
void overload(Rig& rig) {
  for (ReceiverId box = 1; box <= 12; ++box) {
    rig.pace(box, 0.04 * box);
    rig.sender.show(sharing::RiderId{box}, -20 - to_seconds(rig.now));
    rig.ride(box, box, 1);
  }
  rig.run(3s);
}

TEST(Sender, ABoxThatIsAboutToRunDryDoesNotWaitForItsTurn) {
  Rig rig(10, 13);
  overload(rig);
  rig.pace(13, 1 + sharing::kLead);
  rig.sender.show(sharing::RiderId{13}, 1 - to_seconds(rig.now));
  rig.ride(13, 13, 0);
  rig.run(5s);
  EXPECT_GT(kBlock * static_cast<double>(rig.blocks_to(13).size()), 1 + 5 + 0.6);
}

TEST(Sender, AStartGoesWithoutParityWhileOthersWait) {
  Rig rig(10, 13);
  overload(rig);
  const double parity = rig.sender.sent().parity;
  rig.pace(13, sharing::kLead);
  rig.ride(13, 13, 0);
  rig.run(2s);
  EXPECT_THAT(rig.blocks_to(13), testing::IsSupersetOf({0, 1}));
  EXPECT_EQ(rig.sender.sent().parity, parity);
}

TEST(Sender, WhatWasDueKeepsItsPlaceAfterTheStreamParks) {
  Rig rig(10, 13);
  overload(rig);
  rig.pace(13, 3.5 * kBlock);
  rig.ride(13, 13, 0);
  rig.pace(13, sharing::kParked);
  rig.run(2s);
  EXPECT_THAT(rig.blocks_to(13), ElementsAre(0, 1, 2, 3));
}

TEST(Sender, ARepairDoesNotWaitForAsLongAsNormalPlayDoes) {
  Rig rig(10, 12);
  overload(rig);
  rig.ask(1, 1);
  rig.run(500ms);
  EXPECT_GT(rig.sender.sent().repair, 0);
}

TEST(Sender, ARepairOfWhatIsAboutToBeShownDoesNotShareTheFloor) {
  Rig rig(10, 13);
  rig.pace(13, 0);
  rig.sender.show(sharing::RiderId{13}, -3 - to_seconds(rig.now));
  rig.ride(13, 13, 0);
  overload(rig);
  const auto ask_much = [&] {
    for (ReceiverId box = 1; box <= 12; ++box) rig.ask(box, 1, {0, 1, 2});
    rig.run(20ms);
  };
  for (int round = 0; round < 10; ++round) ask_much();
  rig.sent.clear();
  rig.ask(13, 1, {0, 1, 2, 3});
  for (int round = 0; round < 10; ++round) ask_much();
  EXPECT_TRUE(std::ranges::any_of(rig.sent, [](const Rig::Sent& each) {
    return each.hearers.contains(13) && each.train.purpose == wire::Purpose::kRepair;
  }));
}

TEST(Sender, ASharedBlockThatIsAboutToBeShownGoesBeforeBacklogsThatAreLateAnyway) {
  Rig rig(10, 16);
  for (ReceiverId box = 1; box <= 16; ++box) {
    const bool shares = box <= 2;
    const Seconds position = shares ? 0 : 0.03 * box;
    rig.pace(std::max(box, 2U), position);
    rig.sender.show(sharing::RiderId{box}, (shares ? -sharing::kLead : 0) - to_seconds(rig.now));
    rig.ride(std::max(box, 2U), box, 1);
  }
  for (int second = 1; second <= 8; ++second) {
    rig.run(1s);
    const Seconds sent_until = kBlock * static_cast<double>(1 + rig.blocks_to(1).size());
    EXPECT_GT(sent_until, second - sharing::kLead + 0.3) << "at " << second << " s";
  }
}

TEST(Sender, DoesNotSendWhatThePictureHasPassedInAGap) {
  Rig rig;
  rig.pace(1, 0);
  rig.sender.show(sharing::RiderId{1}, -sharing::kLead - to_seconds(rig.now));
  rig.ride(1, 1, 0);
  rig.run(1s);
  rig.now += 7s;
  rig.run(1s);
  EXPECT_THAT(rig.blocks_to(1), ElementsAre(0, 1, 2, 13, 14, 15, 16, 17, 18));
}

TEST(Sender, RepairsTakeNoMoreThanTheirFloorFromNormalPlayThatWaits) {
  Rig rig(20, 20);
  for (ReceiverId box = 1; box <= 20; ++box) {
    rig.pace(box, 1 - 0.024 * box);
    rig.ride(box, box, 1);
  }
  for (int round = 0; round < 500; ++round, rig.run(20ms)) {
    for (ReceiverId box = 1; box <= 20; ++box) rig.ask(box, 0, {1});
  }
  const Traffic& sent = rig.sender.sent();
  EXPECT_NEAR(sent.repair / (sent.repair + sent.service), 0.12, 0.02);
}

TEST(Sender, RepairsOnlyThePacketsAskedForAndNoMoreThanAStreamOfThem) {
  Rig rig;
  rig.ask(1, 5, {2, 7});
  rig.ask(2, 5, {60'000});
  rig.run(1ms);
  ASSERT_EQ(rig.sent.size(), 1);
  EXPECT_THAT(rig.sent[0].train.slots, ElementsAre(2, 7));
  EXPECT_EQ(rig.counters["repair_malformed"], 1);

  for (BlockIndex block = 0; block < 1000; ++block) {
    rig.ask(1, block);
    rig.run(10ms);
  }
  EXPECT_NEAR(rig.sender.sent().repair / kStreamBytes, 10 + 2, 1);
}

RC_GTEST_PROP(Sender, SendsEveryRidersSpanOnceWithinBudgetAndLine, (std::uint64_t seed)) {
  Random random(seed);
  const auto streams = static_cast<double>(6 + random.below(20));
  Rig rig(streams, 12);
  const auto reached = [&](std::uint32_t stream) {
    return to_seconds(rig.now) - 980 + 7.1 * stream;
  };
  std::map<ReceiverId, BlockRange> spans;
  for (ReceiverId box = 1; box <= 12; ++box) {
    const auto stream = static_cast<std::uint32_t>(1 + random.below(3));
    const auto from = static_cast<BlockIndex>(reached(stream) / kBlock + random.between(-12, 4));
    spans[box] = {from, from + 1 + static_cast<BlockIndex>(random.below(30))};
    if (random.chance(0.2)) rig.deaf.insert(box);
    rig.pace(stream, reached(stream));
    rig.ride(stream, box, from, spans[box].until * kBlock);
    if (random.chance(0.3)) rig.ask(box, 0, {1, 2, 3});
    rig.run(to_duration(random.exponential(0.3)));
  }
  rig.run(90s);

  RC_ASSERT(rig.peak(1s) <= streams);
  for (const auto& [box, span] : spans) {
    std::vector<BlockIndex> blocks = rig.blocks_to(box);
    std::ranges::sort(blocks);
    std::vector<BlockIndex> expected(span.until - span.from);
    std::iota(expected.begin(), expected.end(), span.from);
    RC_ASSERT(blocks == expected);
    RC_ASSERT(rig.peak(100ms, box) <= 0.8);
  }
}

RC_GTEST_PROP(BlockSet, AgreesWithAPlainSet, ()) {
  BlockSet runs;
  std::set<BlockIndex> plain;
  for (const BlockIndex block : *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 30))) {
    runs.insert(block);
    plain.insert(block);
  }
  for (BlockIndex block = 0; block < 32; ++block) {
    RC_ASSERT(runs.contains(block) == plain.contains(block));
    RC_ASSERT(!plain.contains(runs.first_absent(block)));
  }
}

}  // namespace
}  // namespace kvod::transport
