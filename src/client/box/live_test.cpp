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
  void set_end(Seconds length, bool is_planned) {
    Title title = *directory.find(access::test::kFilm);
    title.timeline.extent.end = kTimeline.frame_at(length);
    title.timeline.extent.is_planned = is_planned;
    directory.put(title);
  }
  void plan_end(Seconds length) { set_end(length, true); }
  void record_end(Seconds length) { set_end(length, false); }
  // From now on it hears of no change to the catalog, until `catch_up`.
  void leave_behind(Node& node) {
    node.own_directory = directory;
    node.start();
    run(1s);
  }
  void catch_up(Node& node) { node.own_directory->put(*directory.find(access::test::kFilm)); }
  FrameIndex first_frame_on_resuming(Home& home) {
    home.frames.clear();
    home.box.open(now, "film", std::nullopt);
    run(2s);
    return home.frames.at(0).second;
  }
  static bool saw_each_frame_until(const Home& home, Seconds length) {
    const auto skips = [](const auto& one, const auto& next) {
      return next.second != one.second + 1;
    };
    return std::ranges::adjacent_find(home.frames, skips) == home.frames.end() &&
           home.frames.back().second == kTimeline.frame_at(length) - 1;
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
  put_on_air(60);
  plan_end(72);
  std::vector<const Home*> viewers;
  for (const FrameIndex frame : {kLiveEdge, kLiveEdge, kTimeline.frame_at(45)}) {
    viewers.push_back(&watch(options(), frame));
  }
  run(2s);
  plan_end(600);
  run(28s);
  record_end(92);
  run(25s);
  for (const Home* home : viewers) {
    EXPECT_EQ(home->frames.back().second, kTimeline.frame_at(92) - 1);
    EXPECT_EQ(home->ending, CloseReason::kEnd);
    EXPECT_TRUE(home->unharmed());
    EXPECT_EQ(home->box.counters().fetches, 0);
  }
}

TEST_F(Live, ViewersLeaveANodeThatIsCutOffAcrossAnExtension) {
  put_on_air(60);
  plan_end(72);
  leave_behind(nodes[0]);
  std::vector<Home*> viewers;
  for (const FrameIndex frame : {kLiveEdge, kTimeline.frame_at(45), FrameIndex{0}}) {
    viewers.push_back(&watch(options(0), frame));
  }
  run(1s);
  nodes[0].reach_store(false);
  plan_end(600);
  run(25s);
  EXPECT_EQ(viewers.back()->nodes, std::vector{AccessId{0}});
  viewers.back()->box.jump(now, kLiveEdge);
  viewers.push_back(&watch(options(0), kLiveEdge));
  run(30s);
  record_end(120);
  run(25s);
  for (const Home* home : viewers) {
    ASSERT_TRUE(home->unharmed());
    EXPECT_EQ(home->frames.back().second, kTimeline.frame_at(120) - 1);
    EXPECT_EQ(home->ending, CloseReason::kEnd);
    EXPECT_EQ(home->interruptions, 0);
  }
}

// No node knows that its catalog is old, so nothing warns the box.
class AtAPlannedEnd : public Live {
 protected:
  AtAPlannedEnd() {
    put_on_air(60);
    plan_end(72);
    for (Node& node : nodes) leave_behind(node);
    home = &watch(options(), kLiveEdge);
    run(20s);
  }
  void let_the_nodes_catch_up() {
    for (Node& node : nodes) catch_up(node);
    run(5s);
  }

  Home* home = nullptr;
};

TEST_F(AtAPlannedEnd, AViewerWhoLeavesKeepsThePlace) {
  EXPECT_EQ(home->ending, std::nullopt);
  EXPECT_EQ(home->interruptions, 1);
  home->box.close(now);
  plan_end(600);
  let_the_nodes_catch_up();
  EXPECT_EQ(first_frame_on_resuming(*home), kTimeline.frame_at(72) - 1);
}

TEST_F(AtAPlannedEnd, ThePictureGoesOnOnceAnExtensionIsKnown) {
  record_end(96);
  let_the_nodes_catch_up();
  run(25s);
  EXPECT_TRUE(saw_each_frame_until(*home, 96));
  EXPECT_EQ(home->ending, CloseReason::kEnd);
}

TEST_F(AtAPlannedEnd, TheViewerHasFinishedOnceThatEndIsRecorded) {
  record_end(72);
  let_the_nodes_catch_up();
  EXPECT_TRUE(saw_each_frame_until(*home, 72));
  EXPECT_EQ(home->ending, CloseReason::kEnd);
  EXPECT_EQ(first_frame_on_resuming(*home), 0);
}

TEST_F(Live, ABoxWhoseLineIsDownAcrossAStopEndsWhenItIsBackAndKeepsItsPlace) {
  put_on_air(58);
  plan_end(600);
  Home& home = watch(options(), kLiveEdge);
  run(2s);
  home.line_loss = loses_all;
  record_end(60);
  run(30s);
  home.line_loss = nullptr;
  run(10s);
  EXPECT_EQ(home.ending, CloseReason::kEnd);
  const FrameIndex last_seen = home.frames.back().second;
  EXPECT_EQ(first_frame_on_resuming(home), last_seen);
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
