#include <gtest/gtest.h>

#include "protocol/transport/send/test_plant.h"

namespace kvod::transport::test {
namespace {

using namespace std::chrono_literals;

// When the group's trains leave, and when a latecomer has been told to join it.
std::pair<std::vector<Time>, bool> run_crowd(bool riders_change) {
  constexpr ReceiverId kCrowd = 3000;
  Plant plant(100, kCrowd + 1);
  plant.open(1, -0.3);
  for (ReceiverId box = 1; box <= kCrowd; ++box) plant.ride(1, box, 0);
  for (ReceiverId box = 1; box <= 1400; ++box) {
    if (riders_change) plant.ride(1, box, 0, kBlocks - 1);
    plant.run(1ms);
  }
  plant.ride(1, kCrowd + 1, 3);
  plant.run(20ms);
  return {plant.multicast_at, !plant.boxes[kCrowd + 1].groups.empty()};
}

TEST(Stream, ACrowdWhoseRidersKeepChangingDelaysNoBlockAndSeatsALatecomer) {
  const auto calm = run_crowd(false);
  EXPECT_GE(calm.first.size(), 3);
  EXPECT_TRUE(calm.second);
  EXPECT_EQ(run_crowd(true), calm);
}

}  // namespace
}  // namespace kvod::transport::test
