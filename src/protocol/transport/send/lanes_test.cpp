// What takes several lanes to agree. Boxes 1, 2, ... are dealt out to the lanes in turn.

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "protocol/transport/send/test_plant.h"

namespace kvod::transport::test {
namespace {

using namespace std::chrono_literals;
using sharing::RiderId;

TEST(Lanes, FollowTheBudgetAndTheBitRate) {
  EXPECT_EQ(lanes_for(from_streams(750), 6000), 0);
  EXPECT_EQ(lanes_for(from_streams(4200), 60), 1);
  EXPECT_GT(lanes_for(from_streams(22'000), 6000), lanes_for(from_streams(11'000), 6000));
}

TEST(Lanes, ALaneThatHasAllTheLeasesIsNotHeldToAnEqualShare) {
  constexpr ReceiverId kLanes = 4;
  constexpr ReceiverId kViewers = 30;
  Plant plant(kViewers + 2, kLanes * kViewers, 6000, {kLanes});
  plant.open(1000, 5000 * kBlock);
  for (ReceiverId box = 1; box <= kLanes * kViewers; ++box) {
    if (box % kLanes != 0) {
      plant.deaf.insert(box);
      plant.ride(1000, box, 0, 1000);
      continue;
    }
    plant.open(box, -0.1);
    plant.ride(box, box, 0);
  }
  plant.run(to_duration(0.1 + 9 * kBlock + 0.9));
  for (ReceiverId box = kLanes; box <= kLanes * kViewers; box += kLanes) {
    EXPECT_GE(plant.boxes[box].blocks.size(), 10) << box;
  }
  EXPECT_LE(plant.busiest_second, kViewers + 2);
}

// The boxes are owed film that no lease pays for. Returns the streams that they were sent.
double catching_up_in_a_street(ReceiverId boxes, Rate spare) {
  constexpr Seconds kFor = 10;
  const ServiceGroup street{.name = "street", .streams = from_streams(80)};
  Plant plant(100, 0, 600, {3});
  plant.sender.limit_spare(street, spare);
  plant.open(1, 1000 * kBlock);
  for (ReceiverId box = 1; box <= boxes; ++box) {
    plant.sender.add_receiver(box, {box, 1}, 1, {.service_group = street.id()});
    plant.ride(1, box, 0, 500);
  }
  plant.run(to_duration(kFor));
  std::size_t blocks = 0;
  for (const auto& [id, box] : plant.boxes) blocks += box.blocks.size();
  return static_cast<double>(blocks) * kBlock / kFor;
}

TEST(Lanes, OneMayUseAllOfAServiceGroupsSpareAndTogetherTheyUseNoMore) {
  for (const ReceiverId boxes : {1, 6}) {
    EXPECT_NEAR(catching_up_in_a_street(boxes, from_streams(3)), 3, 0.3) << boxes;
  }
}

RC_GTEST_PROP(Lanes, ShareAGroupsRepairAndParityAmongBoxesOnThemAll, (std::uint64_t seed)) {
  Plant plant(100, 20, 600, {3, seed});
  plant.open(1, -0.3);
  for (ReceiverId box = 1; box <= 20; ++box) plant.ride(1, box, 0);
  plant.run(770ms);
  for (ReceiverId box = 1; box <= 20; ++box) RC_ASSERT(plant.ask(box, 0, {1}));
  plant.run(200ms);
  RC_ASSERT(plant.sender.sent().repair / wire::kMaxPayload < 2.0);
  for (const auto& [id, box] : plant.boxes) RC_ASSERT(box.repaired == 1U);

  plant.run(280ms);
  for (BlockIndex block = 1; block < 10; ++block, plant.run(480ms)) {
    for (ReceiverId box = 1; box <= 19; ++box) plant.ask(box, block, {1});
  }
  const double packets = plant.sender.sent().parity / wire::kMaxPayload;
  RC_ASSERT(packets > 5.0);
  RC_ASSERT(std::abs(plant.sender.receiver(20).losses.parity - packets / 20) < packets / 100);
}

// Each order and report may cross the end of the ride, the group or the box that it names.
RC_GTEST_PROP(Lanes, ForgetAllOfBoxesThatComeAndGoAmidTheirMessages, (std::uint64_t seed)) {
  constexpr ReceiverId kBoxes = 24;
  Random random(seed);
  Plant plant(60, kBoxes, 600, {1 + random.below(4), seed});
  const Time start = plant.now;
  for (std::uint32_t stream = 1; stream <= 2; ++stream) plant.open(stream, 20 * kBlock);
  for (int step = 0; step < 600; ++step, plant.run(to_duration(random.exponential(0.003)))) {
    const auto box = static_cast<ReceiverId>(1 + random.below(kBoxes));
    const auto head = static_cast<BlockIndex>(20 + to_seconds(plant.now - start) / kBlock);
    const BlockIndex near = head + 1 - static_cast<BlockIndex>(random.below(3));
    if (random.chance(0.5)) {
      plant.ask(box, near, {1, 2});
    } else if (random.chance(0.8)) {
      plant.ride(1 + static_cast<std::uint32_t>(random.below(2)), box, near);
    } else if (random.chance(0.5)) {
      plant.sender.drop(plant.now, RiderId{box});
    } else {
      plant.sender.remove_receiver(plant.now, box);
      plant.sender.add_receiver(box, {box, 1}, 1);
    }
  }
  for (std::uint32_t stream = 1; stream <= 2; ++stream) {
    plant.sender.close(plant.now, StreamId{stream});
  }
  plant.run(10s);
  RC_ASSERT(plant.sender.awaited(kTitle, Track::kPlay).empty());
  RC_ASSERT(plant.sender.deadline() == kNever);
  RC_ASSERT(plant.busiest_second <= 60.001);
}

TEST(Lanes, TellTheHeadWhenAWatchedLineIsIdle) {
  Plant plant(100, 1, 6000, {2});
  plant.sender.receiver(1).watch_line();
  plant.open(1, 20 * kBlock);
  plant.ride(1, 1, 0, 3);
  plant.run(20ms);
  EXPECT_FALSE(plant.sender.receiver(1).is_line_idle(plant.now));
  plant.run(1s);
  EXPECT_TRUE(plant.sender.receiver(1).is_line_idle(plant.now));
}

TEST(Lanes, OneThatStopsIsSeenToBeLate) {
  Plant plant(100, 1, 6000, {2});
  plant.open(1, 20 * kBlock);
  plant.ride(1, 1, 0);
  plant.run(100ms);
  EXPECT_LT(plant.sender.lateness(plant.now), 2ms);
  EXPECT_GT(plant.sender.lateness(plant.now + 300ms), 250ms);
}

}  // namespace
}  // namespace kvod::transport::test
