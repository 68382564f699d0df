#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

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
