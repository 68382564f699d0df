#include "client/box/playout.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace kvod::box {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;

class PlayoutTest : public testing::Test, public Observer {
 protected:
  void hold(wire::Track track, std::initializer_list<BlockIndex> blocks) {
    playout.advance(now);
    for (const BlockIndex block : blocks) buffer.reserve({track, block}, {block})->whole = true;
    playout.advance(now);
  }
  void run_until(Duration time) {
    while (playout.deadline() <= Time(time)) playout.advance(now = playout.deadline());
    now = Time(time);
  }

  void presented(const FrameRun& run) override {
    log.push_back(fmt::format("{}-{} at {}", run.first, run.last, ms(run.first_at - Time{})));
  }
  void gap(Time /*now*/, FrameIndex first, FrameIndex count, std::string_view /*why*/) override {
    log.push_back(fmt::format("gap {}-{}", first, first + count - 1));
  }
  void stalled(Time /*now*/, FrameIndex frame, Duration held) override {
    log.push_back(fmt::format("stall {} for {}", frame, ms(held)));
  }
  static std::int64_t ms(Duration duration) { return duration / 1ms; }

  static constexpr Timeline kFilm{.extent = {.end = 1'200}};
  ClientBuffer buffer{kFilm, 44};
  Playout playout{kFilm, buffer, *this, false};
  Time now;
  std::vector<std::string> log;
};

TEST_F(PlayoutTest, StartsAtTheExactFrameAndWakesOnceABlock) {
  hold(wire::Track::kPlay, {0});
  const Command seek{1, CommandKind::kSeek, 10};
  EXPECT_FALSE(playout.ready(now, seek, {}));
  hold(wire::Track::kPlay, {1, 2});
  ASSERT_TRUE(playout.ready(now, seek, {}));
  playout.begin(now, seek);
  run_until(1020ms);
  EXPECT_THAT(log, ElementsAre("10-10 at 0", "11-11 at 40", "12-23 at 80", "24-35 at 560"));
}

TEST_F(PlayoutTest, WaitsForMoreFilmFromASlowFeed) {
  const Command seek{1, CommandKind::kSeek, 3};
  hold(wire::Track::kPlay, {0, 1});
  EXPECT_TRUE(playout.ready(now, seek, {}));
  EXPECT_FALSE(playout.ready(now, seek, {}, {.slow = true}));
  hold(wire::Track::kPlay, {2});
  EXPECT_TRUE(playout.ready(now, seek, {}, {.slow = true}));
}

TEST_F(PlayoutTest, FollowsAnOvertakenSeekOnlyIfThatLastsLongerThanThePicture) {
  const Command seek{1, CommandKind::kSeek, 600};
  hold(wire::Track::kPlay, {0, 1, 2, 50});
  playout.begin(now, {});
  EXPECT_TRUE(playout.ready(now, seek, {}));
  EXPECT_FALSE(playout.ready(now, seek, {}, {.overtaken = true}));
  run_until(1s);
  EXPECT_TRUE(playout.ready(now, seek, {}, {.overtaken = true}));
}

TEST_F(PlayoutTest, ARewindThatWaitsAtTheStartAccountsForItsFrameOnce) {
  hold(wire::Track::kScan, {0});
  playout.begin(now, {1, CommandKind::kScan, 0, -8});
  run_until(4s);
  EXPECT_THAT(log, ElementsAre("0-0 at 0"));
}

TEST_F(PlayoutTest, ARewindThatWasCalledOffNamesItsLastGapOnce) {
  hold(wire::Track::kScan, {10});
  playout.begin(now, {1, CommandKind::kScan, 120, -8});
  playout.hold();
  run_until(8s);
  EXPECT_THAT(log, ElementsAre("120-120 at 0", "gap 0-0"));
}

TEST_F(PlayoutTest, ALateBlockPutsTheClockBack) {
  hold(wire::Track::kPlay, {0});
  playout.begin(now, {});
  run_until(780ms);
  hold(wire::Track::kPlay, {1});
  EXPECT_THAT(log, ElementsAre("0-0 at 0", "1-11 at 40", "stall 12 for 300", "12-12 at 780"));
}

TEST_F(PlayoutTest, OnceStallsAreSpentALostBlockIsAGapAtOnce) {
  hold(wire::Track::kPlay, {0, 2, 4});
  playout.begin(now, {});
  run_until(4190ms);
  EXPECT_THAT(log,
              ElementsAre("0-0 at 0", "1-11 at 40", "stall 12 for 1800", "gap 12-12", "gap 13-23",
                          "24-35 at 2760", "gap 36-36", "gap 37-47", "48-59 at 3720"));
}

TEST_F(PlayoutTest, PausesItselfAfterTenSecondsOfGap) {
  hold(wire::Track::kPlay, {0});
  playout.begin(now, {});
  run_until(12200ms);
  EXPECT_EQ(playout.phase(), Playout::Phase::kPlaying);
  run_until(60s);
  EXPECT_EQ(playout.phase(), Playout::Phase::kInterrupted);
  EXPECT_EQ(playout.next(), 12 + 251);
}

TEST_F(PlayoutTest, AScanKeepsItsSpeedPastALostPicture) {
  hold(wire::Track::kScan, {10, 14, 22});
  playout.begin(now, {1, CommandKind::kScan, 120, 8});
  run_until(800ms);
  EXPECT_THAT(log, ElementsAre("120-120 at 0", "168-168 at 240", "264-264 at 720"));
}

TEST_F(PlayoutTest, AScanLeavesOutAPictureThatIsOverASecondLate) {
  hold(wire::Track::kScan, {87});
  playout.begin(now, {1, CommandKind::kScan, 1044, 8});
  run_until(1300ms);
  hold(wire::Track::kScan, {91});
  EXPECT_THAT(log, ElementsAre("1044-1044 at 0"));
  hold(wire::Track::kScan, {95});
  run_until(2500ms);
  EXPECT_EQ(playout.phase(), Playout::Phase::kScanning);
  hold(wire::Track::kScan, {99});
  EXPECT_THAT(log, ElementsAre("1044-1044 at 0", "1140-1140 at 1300", "gap 1188-1188"));
  EXPECT_EQ(playout.phase(), Playout::Phase::kEnded);
}

TEST_F(PlayoutTest, ARewindsLastPictureIsLateFromWhenItsSpeedHadPassedIt) {
  hold(wire::Track::kScan, {5, 1});
  playout.begin(now, {1, CommandKind::kScan, 60, -8});
  run_until(1450ms);
  hold(wire::Track::kScan, {0});
  EXPECT_THAT(log, ElementsAre("60-60 at 0", "12-12 at 240", "gap 0-0"));
  EXPECT_EQ(playout.phase(), Playout::Phase::kRewound);
  EXPECT_EQ(playout.place(), 0);
}

TEST_F(PlayoutTest, ABoxWhoseTimersAllRunLateStillNamesItsGapWithinTwoSeconds) {
  hold(wire::Track::kPlay, {0, 1, 2});
  playout.begin(now, {});
  while (!playout.in_gap()) playout.advance(now = playout.deadline() + 600ms);
  EXPECT_LE(now, Time(36 * 40ms + 2s));
}

TEST_F(PlayoutTest, AScanWhoseTimersAllRunLateStillNamesItsGapWithinTwoSeconds) {
  hold(wire::Track::kScan, {0});
  playout.begin(now, {1, CommandKind::kScan, 0, 8});
  while (!playout.in_gap()) playout.advance(now = playout.deadline() + 500ms);
  EXPECT_LE(now, Time(2s));
}

TEST_F(PlayoutTest, AHeldScanShowsNothingMoreThoughItsBoxHasRunLate) {
  hold(wire::Track::kScan, {0, 4, 8, 12, 16, 20, 24, 28});
  playout.begin(now, {1, CommandKind::kScan, 0, 8});
  playout.advance(now = playout.deadline() + 500ms);
  playout.hold();
  const auto shown = log;
  run_until(1700ms);
  EXPECT_EQ(log, shown);
}

TEST_F(PlayoutTest, ARewindEndsOnTheFirstFrame) {
  hold(wire::Track::kScan, {6, 2, 0});
  playout.begin(now, {1, CommandKind::kScan, 72, -8});
  run_until(5s);
  EXPECT_THAT(log, Contains("0-0 at 480"));
  EXPECT_EQ(playout.phase(), Playout::Phase::kRewound);
}

}  // namespace
}  // namespace kvod::box
