#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/core/random.h"
#include "protocol/transport/send/test_plant.h"

namespace kvod::transport::test {
namespace {

using namespace std::chrono_literals;

constexpr double kQueueBytes = 60'000;  // of payload

// Box 1 hears three groups at 6 Mbit/s.
class HeldUpNode : public testing::Test {
 protected:
  HeldUpNode() {
    for (const ReceiverId other : {2, 3, 4}) {
      const BlockIndex first = 100 * static_cast<BlockIndex>(other);
      plant.open(other, first * kBlock - 0.3);
      for (const ReceiverId box : {ReceiverId{1}, other}) plant.ride(other, box, first);
    }
    plant.run(2s);
  }

  void hold_up(Duration length) {
    plant.now += length;
    plant.run(0s);
  }

  Plant plant{100, 4, 6000};
};

TEST_F(HeldUpNode, CatchesUpWithoutOverfillingALinesQueue) {
  ASSERT_EQ(plant.sender.receiver(1).groups().size(), 3);
  hold_up(50ms);
  plant.run(1s);
  EXPECT_LE(plant.boxes[1].longest_queue, kQueueBytes);
}

// An open bug: with turns so far apart, it must send more at once than the queue holds, or fall
// behind for good.
TEST_F(HeldUpNode, ExpectedToFailOverfillsNoQueueWhenEveryTurnIsLate) {
  for (int turn = 0; turn < 50; ++turn) hold_up(35ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(plant.boxes[1].longest_queue, kQueueBytes), "longest_queue");
}

TEST(LongTrains, AGroupSendsThemWhileItHasItsLinesToItself) {
  Plant plant(100, 3, 6000);
  const auto trains_a_block = [&] {
    plant.run(3s);
    plant.multicast_at.clear();
    plant.run(to_duration(5 * kBlock));
    return static_cast<double>(plant.multicast_at.size()) / 5;
  };
  plant.open(1, -0.3);
  for (const ReceiverId box : {1, 2, 3}) plant.ride(1, box, 0);
  EXPECT_NEAR(trains_a_block(), 12, 1.5);

  plant.open(2, 500 * kBlock - 0.3);
  plant.ride(2, 1, 500);
  EXPECT_NEAR(trains_a_block(), 34, 2);
  plant.sender.close(plant.now, StreamId{2});
  plant.run(1s);
  EXPECT_NEAR(trains_a_block(), 12, 1.5);
}

// Now and then a box jumps to another crowd, or is sent a patch, at its line's full speed.
TEST(LongTrains, OverfillNoQueueAsBoxesComeAndGo) {
  constexpr ReceiverId kBoxes = 9;
  constexpr std::uint32_t kStreams = 3;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Random random(seed);
    Plant plant(200, kBoxes, 6000, {.count = seed % 2 * 3});
    std::array<Phase, kStreams> phases;
    for (std::uint32_t stream = 0; stream < kStreams; ++stream) {
      phases[stream] = plant.open(stream, 1000 * stream + random.between(10, 11));
    }
    const auto ride = [&](std::uint32_t stream, ReceiverId box, BlockIndex blocks) {
      const auto first =
          static_cast<BlockIndex>(phases[stream].position_at(plant.now) / kBlock) - 3;
      plant.ride(stream, box, first, std::min(first + blocks, kBlocks));
    };
    for (ReceiverId box = 1; box <= kBoxes; ++box) ride(box % kStreams, box, kBlocks);
    for (int step = 0; step < 20; ++step) {
      plant.run(to_duration(random.between(0, 6)));
      const auto box = static_cast<ReceiverId>(1 + random.next() % kBoxes);
      const bool jumps = random.chance(0.7);
      if (jumps) plant.sender.drop(plant.now, sharing::RiderId{box});
      ride(random.next() % kStreams, box, jumps ? kBlocks : 10);
      plant.sender.lease_start(plant.now, sharing::RiderId{box}, from_streams(7),
                               plant.now + 400ms);
    }
    for (const auto& [id, box] : plant.boxes) {
      EXPECT_LE(box.longest_queue, kQueueBytes) << "seed " << seed << ", box " << id;
    }
  }
}

TEST(SharedLoss, APacketThatAllRidersLostIsSentAgainOnce) {
  Plant plant(100, 20);
  plant.open(1, -0.3);
  for (ReceiverId box = 1; box <= 20; ++box) plant.ride(1, box, 0);
  plant.run(770ms);
  for (ReceiverId box = 1; box <= 20; ++box) ASSERT_TRUE(plant.ask(box, 0, {1}));
  plant.run(200ms);
  const double resent = plant.sender.sent().repair / wire::kMaxPayload;
  EXPECT_LT(resent, 2);
  for (const auto& [id, box] : plant.boxes) EXPECT_EQ(box.repaired, 1) << id;

  ASSERT_TRUE(plant.ask(5, 0, {1}));
  plant.run(200ms);
  EXPECT_EQ(plant.boxes[5].repaired, 2) << "it lost that too";
  EXPECT_EQ(plant.boxes[6].repaired, 1);
}

TEST(SharedLoss, AFewBoxesThatAskAgainAndAgainLoadNoOtherLine) {
  Plant plant(100, 20);
  plant.open(1, -0.3);
  for (ReceiverId box = 1; box <= 20; ++box) plant.ride(1, box, 0);
  plant.run(770ms);
  for (int round = 0; round < 10; ++round, plant.run(20ms)) {
    for (ReceiverId box = 1; box <= 5; ++box) plant.ask(box, 0, {1});
  }
  EXPECT_GT(plant.boxes[1].repaired, 0);
  EXPECT_EQ(plant.boxes[20].repaired, 0);
}

}  // namespace
}  // namespace kvod::transport::test
