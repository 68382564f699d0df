#include "service/access/processor_limit.h"

#include <gtest/gtest.h>

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

class Processors : public testing::Test {
 protected:
  void bear(double strain, const ProcessorLimit::Load& load, Duration length = 20s) {
    for (const Time until = now + length; now < until;) limit.note(now += 100ms, strain, load);
  }

  Time now{1000s};
  ProcessorLimit limit;
};

TEST_F(Processors, LimitNothingWhileTheyAreNearlyIdleOrTheViewersAreFew) {
  bear(0.15, {.reserved = from_streams(4000), .viewers = 4000, .peers = 1});
  EXPECT_EQ(limit.allowance(), capacity::Allowance{});
  EXPECT_FALSE(limit.is_full(4000));
  bear(1, {.reserved = from_streams(20), .viewers = 20, .peers = 1, .late = true});
  EXPECT_EQ(limit.allowance(), capacity::Allowance{});
  EXPECT_FALSE(limit.is_full(20));
}

TEST_F(Processors, AllowLessAsTheStrainRises) {
  bear(0.4, {.reserved = from_streams(1000), .viewers = 1000, .peers = 4});
  EXPECT_GT(to_streams(limit.allowance().reserved), 2000);
  bear(0.8, {.reserved = from_streams(1000), .viewers = 1000, .peers = 4});
  EXPECT_LT(to_streams(limit.allowance().reserved), 1200);
}

TEST_F(Processors, StillAllowStartsWhenTheyAreSpentButHardlyAnyMoreStreams) {
  bear(1, {.reserved = from_streams(1000), .viewers = 1000, .peers = 4});
  EXPECT_LT(to_streams(limit.allowance().reserved), 1060);
  EXPECT_GT(to_streams(limit.allowance().with_starts), 1100);
}

TEST_F(Processors, AllowALateNodeOfAHubNoMoreStreamsAndFewStarts) {
  bear(1, {.reserved = from_streams(1000), .viewers = 1000, .peers = 4, .late = true});
  EXPECT_LT(to_streams(limit.allowance().reserved), 1000);
  EXPECT_NEAR(to_streams(limit.allowance().with_starts), 1030, 20);
}

TEST_F(Processors, KeepRoomForTheirShareOfAPeersViewers) {
  bear(0.6, {.reserved = from_streams(1000), .viewers = 1000, .peers = 15});
  EXPECT_FALSE(limit.is_full(1000));
  bear(0.6, {.reserved = from_streams(1000), .viewers = 1000, .peers = 1});
  EXPECT_TRUE(limit.is_full(1000));
}

TEST_F(Processors, LetNoCrowdInDuringALull) {
  bear(0.8, {.reserved = from_streams(100), .viewers = 100, .peers = 4});
  bear(0.5, {.reserved = from_streams(100), .viewers = 100, .peers = 4}, 6s);
  EXPECT_FALSE(limit.is_full(100));
  EXPECT_TRUE(limit.is_full(110));
}

TEST_F(Processors, AreNotHeldToTheFewViewersThatTheyHadAsACrowdCameBack) {
  bear(1, {.reserved = from_streams(300), .viewers = 300, .peers = 15, .late = true}, 1s);
  bear(0.5, {.reserved = from_streams(3000), .viewers = 3000, .peers = 15}, 10s);
  EXPECT_FALSE(limit.is_full(3000));
}

TEST_F(Processors, KeepThePlacesOfViewersWhoAreAway) {
  limit.recall(now, 100);
  bear(0.1, {.peers = 4}, 2s);
  bear(0.1, {.reserved = from_streams(10), .viewers = 10, .peers = 4, .away = from_streams(90)},
       60s);
  EXPECT_TRUE(limit.is_full(10));
  bear(0.1, {.reserved = from_streams(100), .viewers = 100, .peers = 4}, 1s);
  EXPECT_EQ(limit.most_viewers(), std::nullopt) << "they are back, and it has time to spare";
}

}  // namespace
}  // namespace kvod::access
