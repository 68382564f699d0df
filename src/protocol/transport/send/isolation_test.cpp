// The promise that the rest of the system is built on: whatever else a sender is asked for, what
// has been leased leaves on time.

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/core/random.h"
#include "protocol/transport/send/test_plant.h"

namespace kvod::transport::test {
namespace {

using namespace std::chrono_literals;
using sharing::RiderId;

constexpr Seconds kBound = 0.9;  // from falling due to the last packet
constexpr ReceiverId kHogs = 12;
constexpr ReceiverId kFirstHog = 200;

// Unleased work without end, which claims to be more urgent than anything else: backlogs, copies of
// shared streams for boxes that never join, and asks.
void hog(Plant& plant, Random& random, std::uint32_t streams) {
  const auto box = static_cast<ReceiverId>(kFirstHog + random.below(kHogs));
  if (random.chance(0.5)) {
    plant.ask(box, static_cast<BlockIndex>(random.below(kBlocks)));
    return;
  }
  if (random.chance(0.5)) plant.sender.drop(plant.now, RiderId{box});
  const auto stream = static_cast<std::uint32_t>(1 + random.below(streams));
  plant.show(box, 1);
  plant.ride(stream, box, 0, random.chance(0.5) ? 1000 : kBlocks);
}

RC_GTEST_PROP(Isolation, ALeasedBlockIsNeverLateUnderAnyUnleasedLoad, (std::uint64_t seed)) {
  Random random(seed);
  const auto streams = static_cast<std::uint32_t>(10 + random.below(30));
  const double kbps = std::array{300.0, 1500.0, 6000.0}[random.below(3)];
  // The hogs' asks are leased too, and the leases take all but a two-hundredth of the budget.
  constexpr double kAsks = 0.05;
  Plant plant((streams + kHogs * kAsks) / 0.995, kFirstHog + kHogs, kbps);
  plant.swing = random.chance(0.5) ? 0.7 - kBlock : 0;
  for (ReceiverId box = kFirstHog; box < kFirstHog + kHogs; ++box) {
    plant.deaf.insert(box);
    plant.sender.lease_asks(plant.now, RiderId{box}, from_streams(kAsks));
  }

  constexpr BlockIndex kFirst = 1001;
  const bool in_step = random.chance(0.3);
  std::map<ReceiverId, Phase> viewers;
  for (std::uint32_t stream = 1; stream <= streams; ++stream) {
    const Seconds wait = 0.2 + (in_step ? 0 : random.between(0, 2 * kBlock));
    const Phase phase = plant.open(stream, kFirst * kBlock - wait);
    for (std::uint64_t riders = random.chance(0.3) ? 3 : 1; riders > 0; --riders) {
      const auto box = static_cast<ReceiverId>(viewers.size() + 1);
      viewers[box] = phase;
      plant.sender.show(RiderId{box}, phase - sharing::kLead);
      plant.ride(stream, box, kFirst);
    }
  }
  for (int step = 0; step < 300; ++step, plant.run(20ms)) hog(plant, random, streams);

  RC_ASSERT(plant.busiest_second <= to_streams(plant.hop.streams) + 0.001);
  for (const auto& [box, phase] : viewers) {
    for (BlockIndex block = kFirst;; ++block) {
      const Time limit = phase.reaches(block * kBlock + kBound);
      if (limit > plant.now) break;
      RC_ASSERT(plant.boxes[box].whole_at.contains(block));
      RC_ASSERT(to_seconds(plant.boxes[box].whole_at[block] - limit) <= 0.0);
    }
  }
}

TEST(Isolation, ALeasedRepairAndAStartDoNotWaitForUnleasedLoad) {
  Plant plant(10, kFirstHog + kHogs, 6000);
  Random random(1);
  plant.open(1, 2000 * kBlock);
  for (int step = 0; step < 100; ++step) hog(plant, random, 1);
  plant.sender.lease_asks(plant.now, RiderId{1}, from_streams(capacity::kMostRepairShare));
  plant.run(500ms);

  plant.open(2, sharing::kLead);
  plant.show(2, 0);
  plant.ride(2, 2, 0);
  plant.sender.lease_start(plant.now, RiderId{2}, from_streams(7), plant.now + 300ms);
  plant.ask(1, 5, {1, 2, 3});
  plant.run(10ms);
  EXPECT_EQ(plant.boxes[1].repaired, 3);
  plant.run(170ms);
  EXPECT_EQ(plant.boxes[2].blocks.size(), 2);
}

}  // namespace
}  // namespace kvod::transport::test
