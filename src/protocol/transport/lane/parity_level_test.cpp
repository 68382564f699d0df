#include "protocol/transport/lane/parity_level.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/core/random.h"
#include "protocol/transport/parity.h"

namespace kvod::transport {
namespace {

constexpr wire::Shape kShape{360'000};  // half a second at 6 Mbit/s

// Riders who each lose their own share of packets, and ask for what parity does not mend.
struct Crowd {
  struct Cost {
    double asks = 0;    // a block
    double parity = 0;  // as a share of the film
  };

  Cost play(int blocks) {
    Cost cost;
    for (int count = 0; count < blocks; ++count, ++block) {
      const std::size_t parity = level.packets_for(kShape);
      level.sent(block, kShape, losses.size());
      cost.parity += static_cast<double>(parity) / static_cast<double>(kShape.packets()) / blocks;
      for (std::uint32_t rider = 0; rider < losses.size(); ++rider) {
        const std::size_t packets = unmended(losses[rider], parity);
        if (packets == 0) continue;
        level.asked(rider, block, packets);
        cost.asks += 1.0 / blocks;
      }
    }
    return cost;
  }

  std::size_t unmended(double loss, std::size_t parity) {
    const std::size_t groups = parity_groups(kShape);
    std::size_t packets = 0;
    for (std::size_t group = 0; group < groups; ++group) {
      std::size_t lost = 0;
      for (std::size_t i = 0; i < (kShape.packets() + parity) / groups; ++i) {
        lost += random.chance(loss) ? 1 : 0;
      }
      packets += lost - std::min(lost, parity / groups);
    }
    return packets;
  }

  std::vector<double> losses;
  ParityLevel level;
  Random random{1};
  BlockIndex block = 0;
};

TEST(ParityLevel, QuietsACrowdWithinSecondsAndCheaply) {
  Crowd crowd{std::vector(250, 0.01)};
  crowd.play(20);
  const Crowd::Cost cost = crowd.play(300);
  EXPECT_LT(cost.asks, 0.2);
  EXPECT_LT(cost.parity, 0.06);
}

TEST(ParityLevel, MeetsHeavyLossOnEveryLineWithParityThatStillFitsTheLine) {
  Crowd crowd{std::vector(100, 0.3)};
  crowd.play(40);
  EXPECT_LT(crowd.play(40).asks, 3);
  EXPECT_LE(crowd.level.packets_for(kShape), kShape.packets() * 3 / 5);
}

TEST(ParityLevel, FallsAgainWhenTheLossStops) {
  Crowd crowd{std::vector(20, 0.01)};
  EXPECT_GT(crowd.play(40).parity, 0.02);
  crowd.losses.assign(20, 0);
  crowd.play(500);
  EXPECT_EQ(crowd.play(1).parity, 0);
}

TEST(ParityLevel, OneBadLineRaisesNothing) {
  Crowd crowd{{0.2, 0, 0, 0}};
  EXPECT_EQ(crowd.play(200).parity, 0);
}

TEST(ParityLevel, AFewBadLinesInACrowdRaiseLittle) {
  Crowd crowd{std::vector(200, 0.0)};
  std::fill_n(crowd.losses.begin(), 8, 0.2);
  EXPECT_LT(crowd.play(200).parity, 0.01);
}

}  // namespace
}  // namespace kvod::transport
