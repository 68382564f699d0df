#include "service/capacity/governor.h"

#include <gtest/gtest.h>

namespace kvod::capacity {
namespace {

using namespace std::chrono_literals;
using enum Governor::State;

constexpr Rate kBudget = from_streams(4000);
constexpr Rate kWanted = from_streams(1000);
constexpr Timeliness kBehind{.behind = true};
constexpr Timeliness kMissing{.behind = true, .misses_pictures = true, .loses_ground = true};

// Its viewers take all the streams that the limit allows.
class Governed : public testing::TestWithParam<Governor::Role> {
 protected:
  Governed() { run(10s, {}); }

  void run(Duration length, const Governor::Signs& signs, double strain = 0.5) {
    for (const Time until = now + length; now < until;) {
      now += Governor::kBeat + signs.lag;
      const Rate streams = std::min(kBudget, limit());
      const Rate lasting = std::min(kWanted, streams);
      meter.note(now, {strain}, {.work = lasting, .viewers = 1000, .late = governor.is_late()});
      governor.review(
          now, signs, meter,
          {.crowd = 1000, .streams = streams, .lasting = lasting, .free = streams - lasting});
    }
  }
  Rate limit() const { return governor.limit().streams; }

  Time now{1000s};
  ProcessorMeter meter;
  Governor governor{GetParam()};
};

TEST_P(Governed, AHiccupChangesNothing) {
  run(1ms, {.lag = 900ms}, 1);
  EXPECT_EQ(governor.state(), kPunctual);
  EXPECT_EQ(limit(), Rate::unlimited());
  EXPECT_TRUE(governor.admits_newcomers());
}

TEST_P(Governed, ALateNodeKeepsItsLeasesAndLittleMoreUntilItIsOnTime) {
  run(700ms, {.lag = 30ms});
  EXPECT_EQ(governor.state(), kBusy);
  EXPECT_TRUE(governor.admits_newcomers());
  run(5s, {.lag = 30ms});
  EXPECT_EQ(governor.state(), kOverloaded);
  EXPECT_FALSE(governor.admits_newcomers());
  EXPECT_EQ(limit(), kWanted + from_streams(200));
  run(4s, {});
  EXPECT_EQ(governor.state(), kPunctual);
  EXPECT_EQ(limit(), Rate::unlimited());
}

TEST_P(Governed, StartsAreHeldOnlyByLatenessAndNeverBelowAFloor) {
  run(10s, {}, 1);
  EXPECT_EQ(governor.limit().starts, Rate::unlimited());
  run(60s, {.lag = 30ms}, 1);
  EXPECT_EQ(governor.limit().starts, from_streams(10));
  run(500ms, {}, 1);
  EXPECT_EQ(governor.limit().starts, Rate::unlimited());
}

TEST_P(Governed, AFullNodeTakesItsBoxesBackOnlyIfItsPeersAreFullToo) {
  governor.compare(now, {.fully_booked = true, .peers_take_newcomers = true});
  EXPECT_TRUE(governor.admits_homecomings());
  governor.compare(now, {.full_by_itself = true, .peers_take_newcomers = true});
  EXPECT_FALSE(governor.admits_homecomings());
  governor.compare(now, {.full_by_itself = true});
  EXPECT_TRUE(governor.admits_homecomings());
}

TEST_P(Governed, ShedsMostOfItsStreamsInSecondsAndTakesThemBackEverMoreSlowly) {
  run(8s, {.lag = 60ms, .film = kMissing});
  EXPECT_EQ(governor.state(), kShedding);
  EXPECT_NEAR(limit() / kWanted, 0.125, 0.02);
  run(5s, {.held_up = 200ms, .film = kBehind});
  EXPECT_NEAR(limit() / kWanted, 0.125, 0.02) << "its film has yet to catch up";
  EXPECT_EQ(governor.state(), kRecovering);
  EXPECT_FALSE(governor.admits_newcomers());
  const auto regained_in_a_second = [this] {
    const Rate before = limit();
    run(1s, {});
    return limit() - before;
  };
  const Rate first = regained_in_a_second();
  EXPECT_LT(first, kWanted / 2);
  for (int second = 0; second < 4; ++second) EXPECT_LT(regained_in_a_second(), first);
  run(5s, {});
  EXPECT_EQ(governor.state(), kPunctual);
}

TEST_P(Governed, OnlyAServerStopsAtItsLoadBeforeItsFilmMissesPictures) {
  run(3s, {.lag = 30ms, .film = kBehind});
  EXPECT_GT(limit(), kWanted);
  EXPECT_EQ(limit() < 1.05 * kWanted, GetParam() == Governor::Role::kServer);
}

INSTANTIATE_TEST_SUITE_P(Role, Governed,
                         testing::Values(Governor::Role::kAccess, Governor::Role::kServer));

}  // namespace
}  // namespace kvod::capacity
