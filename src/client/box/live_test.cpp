// A programme that is being recorded.

#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

class Live : public Field {
 protected:
  void put_on_air(Seconds ago) {
    Title title = *directory.find(access::test::kFilm);
    title.timeline.extent.live_since = to_date(to_seconds(now) - ago);
    timeline = title.timeline;
    directory.put(title);
  }
  Seconds behind(const Home& home) const {
    const auto [at, frame] = home.frames.back();
    return timeline.on_air(to_date(to_seconds(at))) - timeline.time_of(frame);
  }
  static auto is_at_the_edge() { return testing::AllOf(testing::Gt(3.5), testing::Lt(5)); }

  Timeline timeline;
};

TEST_F(Live, AnOpeningASkipAndAJumpBeyondTheEdgeAllLandAtIt) {
  put_on_air(600);
  Home& opens = watch(options(), kLiveEdge);
  Home& skips = watch(options());
  Home& jumps = watch(options());
  run(2s);
  skips.box.skip(now, 3000);
  jumps.box.jump(now, kTimeline.frame_at(700));
  run(10s);
  for (const Home* home : {&opens, &skips, &jumps}) {
    EXPECT_THAT(behind(*home), is_at_the_edge());
    EXPECT_TRUE(home->unharmed());
  }
  EXPECT_TRUE(skips.effects.back().lands_live);
}

TEST_F(Live, AScanPlaysOnFromTheEdge) {
  put_on_air(100);
  for (const int speed : {2, 8, 32}) {
    Home& home = watch(options(), kLiveEdge);
    run(1s);
    home.box.skip(now, -10);
    run(1s);
    home.box.scan(now, speed);
    run(15s);
    EXPECT_EQ(home.box.state(), State::kPlaying);
    EXPECT_THAT(behind(home), is_at_the_edge());
    EXPECT_TRUE(home.unharmed());
  }
}

TEST_F(Live, ThoseAtTheEdgeSeeTheProgrammeToItsEnd) {
  put_on_air(kTimeline.length() - 5);
  const Home& home = watch(options(), kLiveEdge);
  run(12s);
  EXPECT_EQ(home.frames.back().second, kTimeline.extent.last());
  EXPECT_EQ(home.ending, CloseReason::kEnd);
  EXPECT_EQ(home.box.live_edge(now), std::nullopt);
}

TEST_F(Live, ViewersFollowARecordingThatIsExtendedAndThenStopped) {
  const auto set_length = [&](Seconds length) {
    Title title = *directory.find(access::test::kFilm);
    title.timeline.extent.end = kTimeline.frame_at(length);
    directory.put(title);
  };
  put_on_air(60);
  set_length(72);
  std::vector<const Home*> viewers;
  for (const FrameIndex frame : {kLiveEdge, kLiveEdge, kTimeline.frame_at(45)}) {
    viewers.push_back(&watch(options(), frame));
  }
  run(2s);
  set_length(600);
  run(28s);
  set_length(92);
  run(25s);
  for (const Home* home : viewers) {
    EXPECT_EQ(home->frames.back().second, kTimeline.frame_at(92) - 1);
    EXPECT_EQ(home->ending, CloseReason::kEnd);
    EXPECT_TRUE(home->unharmed());
    EXPECT_EQ(home->box.counters().fetches, 0);
  }
}

TEST_F(Live, AProgrammeThatHasNotBegunIsRefusedForNow) {
  put_on_air(-60);
  const Home& home = watch(options(), kLiveEdge);
  run(3s);
  EXPECT_EQ(home.refusal, Refusal::kNoRoom);
}

TEST_F(Live, AFinishedFilmOpensAtItsBeginning) {
  const Home& home = watch(options(), kLiveEdge);
  run(1s);
  EXPECT_EQ(home.frames.front().second, 0);
}

}  // namespace
}  // namespace kvod::box::test
