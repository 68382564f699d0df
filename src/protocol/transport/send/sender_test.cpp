#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <numeric>

#include "base/core/random.h"
#include "protocol/transport/send/test_plant.h"

namespace kvod::transport::test {
namespace {

using namespace std::chrono_literals;
using sharing::RiderId;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kQueueBytes = 60'000;  // what 64 KB holds of payload

TEST(Sender, SendsEachBlockWhenItFallsDueAndForgetsAClosedStream) {
  Plant plant(100, 1);
  const Time start = plant.now;
  plant.open(1, -0.1);
  plant.ride(1, 1, 0, 3);
  plant.run(20s);
  ASSERT_THAT(plant.boxes[1].blocks, ElementsAre(0, 1, 2));
  EXPECT_NEAR(to_seconds(plant.boxes[1].whole_at[2] - start), 0.1 + 2 * kBlock + 0.03, 0.03);
  EXPECT_EQ(plant.sender.sent().service, 0) << "no ride reaches the film's end";
  plant.sender.close(plant.now, StreamId{1});
  plant.run(1s);
  EXPECT_EQ(plant.sender.deadline(), kNever);
}

TEST(Sender, CountsNoLossForWhatAnotherWasToSend) {
  Plant plant(100, 1);
  ASSERT_TRUE(plant.sender.repair(plant.now, 1, {kTitle, Track::kPlay, 7}, {1, 2}, true));
  plant.run(0s);
  EXPECT_EQ(plant.sender.link_use().asked, ByteCount{});
  ASSERT_TRUE(plant.ask(1, 8, {1, 2}));
  plant.run(0s);
  EXPECT_GT(plant.sender.link_use().asked, ByteCount{});
  plant.run(200ms);
  EXPECT_EQ(plant.boxes[1].repaired, 4);
}

TEST(Sender, LeavesRoomForMessagesThatOverfillItsLink) {
  Plant plant(100, 1);
  plant.sender.leave_room(plant.now, 1000);
  EXPECT_EQ(plant.sender.link_use().crowded, 0);
  plant.sender.leave_room(plant.now, 100 * plant.hop.stream_bytes() + 600'000);
  EXPECT_EQ(plant.sender.link_use().crowded, 1);
  plant.open(1, -0.1);
  plant.ride(1, 1, 0, 1);
  plant.run(400ms);
  EXPECT_THAT(plant.boxes[1].blocks, IsEmpty());
  plant.run(1s);
  EXPECT_THAT(plant.boxes[1].blocks, ElementsAre(0));
}

TEST(Sender, StartsAtTheLinesSpeedWithParityAndThenSendsLongTrains) {
  Plant plant(100, 1, 6000);
  plant.open(1, sharing::kLead);
  plant.show(1, 0);
  plant.ride(1, 1, 0);
  plant.sender.lease_start(plant.now, RiderId{1}, from_streams(7), plant.now + 400ms);
  plant.run(125ms);
  EXPECT_THAT(plant.boxes[1].blocks, ElementsAre(0, 1));
  plant.run(1s);
  const double parity = plant.sender.sent().parity;
  EXPECT_GT(parity, 0);
  plant.trains = 0;
  plant.run(4800ms);
  EXPECT_EQ(plant.sender.sent().parity, parity);
  EXPECT_LE(plant.trains, 10 * 7);
  EXPECT_LE(plant.boxes[1].longest_queue, kQueueBytes);
}

TEST(Sender, AStartHasParityOnANodeThatSendsInEveryTickAndHasRoom) {
  constexpr ReceiverId kBoxes = 400;
  Plant plant(5000, kBoxes + 1, 6000);
  for (ReceiverId box = 1; box <= kBoxes; ++box) {
    plant.open(box, -kBlock * box / kBoxes);
    plant.ride(box, box, 0);
  }
  plant.run(1s);
  plant.open(kBoxes + 1, sharing::kLead);
  plant.show(kBoxes + 1, 0);
  plant.ride(kBoxes + 1, kBoxes + 1, 0);
  plant.sender.lease_start(plant.now, RiderId{kBoxes + 1}, from_streams(7), plant.now + 400ms);
  plant.run(200ms);
  EXPECT_GT(plant.sender.sent().parity, 0);
}

// Two blocks with their parity take 150 ms of the line, and 200 ms of what two groups leave of it.
TEST(Sender, OnAThinLineAStartDoesNotWaitForGroupsThatTheBoxHasLeft) {
  Plant plant(100, 3, 300);
  for (const ReceiverId anchor : {2, 3}) {
    const BlockIndex first = 100 * static_cast<BlockIndex>(anchor);
    plant.open(anchor, first * kBlock - 0.3);
    for (const ReceiverId box : {ReceiverId{1}, anchor}) plant.ride(anchor, box, first);
  }
  plant.run(2s);
  ASSERT_EQ(plant.sender.receiver(1).groups().size(), 2);

  plant.sender.drop(plant.now, RiderId{1});
  plant.open(1, sharing::kLead);
  plant.show(1, 0);
  plant.ride(1, 1, 0);
  plant.sender.lease_start(plant.now, RiderId{1}, from_streams(7), plant.now + 400ms);
  plant.run(140ms);
  EXPECT_TRUE(plant.boxes[1].whole_at.contains(1));
  plant.run(1s);
  EXPECT_LE(plant.boxes[1].longest_queue, kQueueBytes);
}

TEST(Sender, MulticastsOnceToThoseWhoHaveJoinedAndUnicastsToTheRest) {
  Plant plant(100, 3);
  plant.deaf = {3};
  plant.open(1, -0.3);
  for (const ReceiverId box : {1, 2, 3}) plant.ride(1, box, 0, 2);
  plant.run(2s);
  for (const ReceiverId box : {1, 2, 3}) EXPECT_THAT(plant.boxes[box].blocks, ElementsAre(0, 1));
  EXPECT_NEAR(plant.sender.sent().total() / plant.hop.stream_bytes(), 4 * kBlock, 1e-6);
  EXPECT_THAT(plant.sender.receiver(1).groups(), IsEmpty());
}

TEST(Sender, JoinsAGroupOnlyShortlyBeforeItsFirstBlock) {
  Plant plant(100, 2);
  plant.open(1, -120);
  for (const ReceiverId box : {1, 2}) plant.ride(1, box, 0, 1);
  plant.run(118s);
  EXPECT_THAT(plant.sender.receiver(1).groups(), IsEmpty());
  plant.run(1500ms);
  EXPECT_EQ(plant.sender.receiver(1).groups().size(), 1);
}

TEST(Sender, ACrowdThatIsHandedOverAtShortNoticeIsNotSentCopies) {
  Plant plant(100, 20);
  plant.open(1, -0.001);
  for (ReceiverId box = 1; box <= 20; ++box) plant.ride(1, box, 0, 1);
  plant.run(1s);
  EXPECT_THAT(plant.boxes[20].blocks, ElementsAre(0));
  EXPECT_NEAR(plant.sender.sent().total() / plant.hop.stream_bytes(), kBlock, 1e-6);
}

TEST(Sender, ANewcomersBurstMovesNoSharedBlock) {
  const auto multicast_times = [](bool with_newcomer) {
    Plant plant(100, 3);
    plant.open(1, 20 * kBlock - 0.3);
    for (const ReceiverId box : {1, 2}) plant.ride(1, box, 20);
    plant.run(1s);
    if (with_newcomer) plant.ride(1, 3, 0);
    plant.run(6s);
    EXPECT_EQ(plant.boxes[3].whole_at.contains(32), with_newcomer);
    return plant.multicast_at;
  };
  EXPECT_EQ(multicast_times(true), multicast_times(false));
}

TEST(Sender, WhatWasDueStillGoesAfterTheStreamCloses) {
  Plant plant(100, 1);
  plant.open(1, 2);
  plant.ride(1, 1, 0);
  plant.sender.close(plant.now, StreamId{1});
  plant.run(10s);
  EXPECT_THAT(plant.boxes[1].blocks, ElementsAre(0, 1, 2, 3, 4));
}

TEST(Sender, AViewerWhoJumpsAgainIsFirstSentWhatItIsAboutToShow) {
  for (const auto& [picture, blocks] : {std::pair{0.0, 2}, {-0.3, 1}, {-5.0, 0}}) {
    Plant plant(100, 1);
    plant.open(1, sharing::kLead);
    plant.show(1, picture);
    plant.ride(1, 1, 0);
    plant.run(20ms);
    const Seconds had = plant.sender.sent().total() / plant.hop.stream_bytes();
    plant.sender.finish_showing(plant.now, RiderId{1});
    plant.sender.drop(plant.now, RiderId{1});
    plant.open(2, 100 * kBlock + sharing::kLead);
    plant.show(1, 100 * kBlock);
    plant.ride(2, 1, 100);
    plant.sender.lease_start(plant.now, RiderId{1}, from_streams(7), plant.now + 400ms);
    while (!plant.boxes[1].packets.contains(100)) plant.run(1ms);
    EXPECT_NEAR(plant.sender.sent().repair / plant.hop.stream_bytes(),
                std::max(0.0, blocks * kBlock - had), 1e-6);
  }
}

// The worst predecessor has just come late to its turn, and has sent all that it had missed.
TEST(Sender, ARestartedNodeAndItsPredecessorKeepOneBudget) {
  for (const double streams : {3.0, 12.0, 60.0}) {
    const auto saturate = [](Plant& plant) {
      plant.open(1, 300 * kBlock);
      for (ReceiverId box = 1; box <= 40; ++box) plant.ride(1, box, 0, 250);
    };
    Plant old(streams, 40);
    saturate(old);
    old.run(2s);
    const double before = old.sender.sent().total();
    old.sender.advance(old.now += 200ms);
    const double in_last_instant = old.sender.sent().total() - before;

    Plant fresh(streams, 40);
    saturate(fresh);
    fresh.run(1s - fresh.sender.rest_after_restart());
    EXPECT_LE(in_last_instant + fresh.sender.sent().total(), streams * old.hop.stream_bytes());
  }
}

TEST(Sender, ARideThatChangesLosesNothingThatWasDueAndRepeatsNothing) {
  Plant plant(100, 1);
  plant.open(1, 3.5 * kBlock);
  plant.ride(1, 1, 1);
  plant.ride(1, 1, 6);
  plant.run(2s);
  EXPECT_THAT(plant.boxes[1].blocks, ElementsAre(1, 2, 3, 6, 7));
  plant.ride(1, 1, 0, 8);
  plant.run(2s);
  EXPECT_THAT(plant.boxes[1].blocks, ElementsAre(1, 2, 3, 6, 7, 0, 4, 5));
}

TEST(Sender, WaitsForAMissingBlockThenAsksThenGoesOnWithoutIt) {
  Plant plant(100, 1);
  plant.absent = {1, 2};
  plant.open(1, -0.01);
  plant.ride(1, 1, 0, 4);
  plant.run(550ms);
  EXPECT_THAT(plant.overdue_blocks, IsEmpty());
  plant.run(300ms);
  EXPECT_THAT(plant.overdue_blocks, ElementsAre(1));
  plant.run(200ms);
  EXPECT_FALSE(plant.ask(1, 1)) << "it is on its way";

  plant.absent.erase(1);
  plant.sender.arrived(plant.now, {kTitle, Track::kPlay, 1});
  plant.run(70ms);
  EXPECT_THAT(plant.boxes[1].blocks, ElementsAre(0, 1));
  plant.run(5s);
  EXPECT_THAT(plant.boxes[1].blocks, ElementsAre(0, 1, 3));
}

TEST(Sender, DoesNotSendWhatThePictureHasPassedInAGap) {
  Plant plant(100, 1);
  plant.open(1, 0);
  plant.show(1, -sharing::kLead);
  plant.ride(1, 1, 0);
  plant.run(1100ms);
  plant.now += 6900ms;
  plant.run(1s);
  EXPECT_THAT(plant.boxes[1].blocks, ElementsAre(0, 1, 2, 13, 14, 15, 16, 17, 18));
}

TEST(Sender, TheSpareGoesToWhatWillBeShownFirst) {
  Plant plant(4, 2);
  plant.open(1, 100);
  plant.show(1, -20);
  plant.show(2, -2);
  for (const ReceiverId box : {1, 2}) plant.ride(1, box, 0, 10);
  plant.run(3s);
  EXPECT_LT(plant.boxes[2].whole_at.at(9), plant.boxes[1].whole_at.at(1));
}

TEST(Sender, RepairsEachPacketOnceAndNoMoreThanAStreamOfThem) {
  Plant plant(100, 2);
  std::vector<wire::PacketIndex> packets(1300, 7);
  packets.push_back(2);
  plant.ask(1, 5, packets);
  plant.ask(2, 5, {60'000});
  plant.run(100ms);
  EXPECT_EQ(plant.boxes[1].repaired, 2);
  EXPECT_EQ(plant.sender.receiver(1).losses.asked, 2);
  EXPECT_EQ(plant.counters["repair_malformed"], 1);

  for (BlockIndex block = 0; block < 1000; ++block) {
    plant.ask(1, block);
    plant.run(10ms);
  }
  EXPECT_NEAR(plant.sender.sent().repair / plant.hop.stream_bytes(), 10 + 2, 1);
}

TEST(Sender, DoesNotRepairWhatItHasYetToSend) {
  Plant plant(100, 2, 6000);
  plant.open(1, -0.3);
  for (const ReceiverId box : {1, 2}) plant.ride(1, box, 0);
  plant.run(400ms);
  plant.ask(1, 0, {3, 200, 201});
  plant.run(1s);
  EXPECT_EQ(plant.boxes[1].repaired, 1);
}

TEST(Sender, AGroupsParityIsSharedOutAmongItsRiders) {
  Plant plant(100, 10);
  plant.open(1, -0.3);
  for (ReceiverId box = 1; box <= 10; ++box) plant.ride(1, box, 0);
  for (BlockIndex block = 0; block < 10; ++block) {
    plant.run(block == 0 ? 770ms : 480ms);
    for (ReceiverId box = 1; box <= 9; ++box) plant.ask(box, block, {1});
  }
  const double packets = plant.sender.sent().parity / wire::kMaxPayload;
  EXPECT_GT(packets, 5);
  EXPECT_NEAR(plant.sender.receiver(10).losses.parity, packets / 10, packets / 100);
}

// Boxes jump again and again, and merge into the streams of others.
RC_GTEST_PROP(Sender, NeverOverfillsALinesQueue, (std::uint64_t seed)) {
  constexpr ReceiverId kAnchors = 4;
  Random random(seed);
  Plant plant(60, kAnchors + 1, random.chance(0.7) ? 6000 : random.between(60, 12'000),
              {random.below(4), seed});
  const Time start = plant.now;
  for (ReceiverId box = 1; box <= kAnchors; ++box) {
    plant.open(box, 100 * kBlock * box + random.between(0, 0.01));
    plant.ride(box, box, 100 * static_cast<BlockIndex>(box) + 1);
  }
  const ReceiverId jumper = kAnchors + 1;
  for (std::uint32_t stream = 10; stream < 16; ++stream) {
    plant.sender.drop(plant.now, RiderId{jumper});
    plant.open(stream, sharing::kLead);
    plant.show(jumper, 0);
    plant.ride(stream, jumper, 0);
    plant.sender.lease_start(plant.now, RiderId{jumper}, from_streams(7), plant.now + 300ms);
    for (int ride = 1; ride < sharing::kMostRides; ++ride) {
      const auto anchor = static_cast<std::uint32_t>(1 + random.below(kAnchors));
      const double reached = 100 * anchor + to_seconds(plant.now - start) / kBlock;
      plant.ride(anchor, jumper, static_cast<BlockIndex>(reached) + 2);
    }
    plant.run(to_duration(random.between(0.1, 2)));
  }
  RC_LOG() << plant.hop.bitrate_kbps << " kbit/s";
  for (const auto& [id, box] : plant.boxes) RC_ASSERT(box.longest_queue <= kQueueBytes);
}

RC_GTEST_PROP(Sender, SendsEveryRidersBlocksOnceAndKeepsItsBudget, (std::uint64_t seed)) {
  Random random(seed);
  const auto streams = static_cast<double>(6 + random.below(20));
  Plant plant(streams, 12, 600, {random.below(4), seed});
  const auto reached = [&](std::uint32_t stream) {
    return to_seconds(plant.now) - 980 + 7.1 * stream;
  };
  for (std::uint32_t stream = 1; stream <= 3; ++stream) plant.open(stream, reached(stream));
  std::map<ReceiverId, BlockRange> spans;
  for (ReceiverId box = 1; box <= 12; ++box) {
    const auto stream = static_cast<std::uint32_t>(1 + random.below(3));
    const auto from = static_cast<BlockIndex>(reached(stream) / kBlock + random.between(-12, 4));
    spans[box] = {from, from + 1 + static_cast<BlockIndex>(random.below(30))};
    if (random.chance(0.2)) plant.deaf.insert(box);
    plant.ride(stream, box, from, spans[box].until);
    if (random.chance(0.3)) plant.ask(box, 0, {1, 2, 3});
    plant.run(to_duration(random.exponential(0.3)));
  }
  plant.run(90s);

  RC_ASSERT(plant.busiest_second <= streams + 0.001);
  for (const auto& [box, span] : spans) {
    for (BlockIndex block = span.from; block < span.until; ++block) {
      RC_ASSERT(plant.boxes[box].whole_at.contains(block));
      // A box that is joining a group may overhear a block as well.
      RC_ASSERT(std::ranges::count(plant.boxes[box].blocks, block) <=
                (plant.deaf.contains(box) ? 1 : 2));
      RC_ASSERT(plant.boxes[box].sent_alone[block] <= 1.001);
    }
  }
}

}  // namespace
}  // namespace kvod::transport::test
