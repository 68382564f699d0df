#include <gtest/gtest.h>

#include "base/core/random.h"
#include "service/sharing/test_region.h"

namespace kvod::sharing::test {
namespace {

const AccessLimits kTwoNodes{
    .streams = from_streams(100), .synch_buffer = from_stream_seconds(300), .access_nodes = 2};

TEST(Failover, APictureThatWentOnInAGapWhileItWaitedIsFedWhereItIsNow) {
  Region region(10, {.streams = from_streams(10), .synch_buffer = from_stream_seconds(100)});
  AccessPolicy& policy = region.nodes[0].policy;
  const ViewerId viewer{1};
  policy.server_down(region.now, ServerId{});
  region.press(0, 1, Mode::kPlay, 100, 8, Standing::kAdmitted);
  region.run(5s);
  policy.follow_waiting(viewer, 1, kFilm.timeline.frame_at(105));
  policy.server_up(region.now, ServerId{});
  region.run(1s);
  const ViewerView view = policy.view(viewer, region.now).value_or(ViewerView{});
  EXPECT_FALSE(view.waiting);
  EXPECT_NEAR(view.position, 106, 0.3);
}

TEST(Failover, ServersAreSwampedOnlyForAWhileAfterTheyReturnOrDenyAPictureItsFilm) {
  Region region(10, {.streams = from_streams(40), .synch_buffer = from_stream_seconds(100)});
  AccessPolicy& policy = region.nodes[0].policy;
  EXPECT_FALSE(policy.servers_are_swamped(region.now));
  region.server.node_down(region.now, AccessId{});
  policy.server_down(region.now, ServerId{});
  policy.server_up(region.now, ServerId{});
  region.server.node_up(region.now, AccessId{});
  EXPECT_TRUE(policy.servers_are_swamped(region.now));
  region.run(5s);

  for (int viewer = 1; viewer <= 12; ++viewer) {
    region.press(0, viewer, Mode::kPlay, 60.0 * viewer);
    region.run(600ms);
  }
  ASSERT_TRUE(region.nodes[0].watchers.at(ViewerId{12}).refused);
  EXPECT_FALSE(policy.servers_are_swamped(region.now));

  for (int viewer = 13; viewer <= 24; ++viewer) {
    region.press(0, viewer, Mode::kPlay, 60.0 * (viewer - 12) + 30, 8, Standing::kAdmitted);
  }
  region.run(1s);
  EXPECT_TRUE(policy.servers_are_swamped(region.now));
}

TEST(Admission, ABoxThatNamesAnImpossiblePlaceTakesNoStreamUntilItsNextControl) {
  Region region(100, kTwoNodes);
  AccessPolicy& policy = region.nodes[0].policy;
  const ViewerId viewer{1};
  region.press(0, 1, Mode::kPlay, 100);
  region.run(2s);
  policy.correct(region.now, viewer, kFilm.timeline.frame_at(110));
  region.run(2s);
  EXPECT_EQ(region.core.sending(region.now), 1);

  policy.correct(region.now, viewer, kFilm.timeline.frame_at(500));
  policy.control(
      region.now, viewer,
      {.number = 2, .mode = Mode::kPlay, .frame = kFilm.timeline.frame_at(300), .renews = true});
  region.run(10s);
  EXPECT_EQ(region.nodes[0].plant.sending(region.now), 0);
  EXPECT_EQ(region.core.sending(region.now), 0);

  region.press(0, 1, Mode::kPlay, 200);
  region.run(2s);
  EXPECT_EQ(region.nodes[0].plant.sending(region.now), 1);
}

TEST(Sharing, AViewerBehindTakesAPatchAndThenOneStreamServesBothNodes) {
  Region region(100, kTwoNodes);
  region.press(0, 1, Mode::kPlay, 130);
  region.press(1, 1, Mode::kPlay, 100);
  region.run(15s);
  EXPECT_EQ(region.core.sending(region.now), 2);
  region.run(20s);
  EXPECT_EQ(region.core.sending(region.now), 1);
  EXPECT_GT(to_stream_seconds(region.nodes[1].policy.figures(region.now).buffered), 20);
}

TEST(Sharing, ABoxWithRoomHoldsTheOffsetItself) {
  Region region(100, kTwoNodes);
  region.press(0, 1, Mode::kPlay, 130);
  region.press(0, 2, Mode::kPlay, 100, 44);
  region.run(40s);
  EXPECT_EQ(region.core.sending(region.now), 1);
  EXPECT_EQ(region.nodes[0].plant.sending(region.now), 1);
  EXPECT_LT(to_stream_seconds(region.nodes[0].policy.figures(region.now).buffered), 4);
}

TEST(Sharing, AHoleThatABoxReportsAheadOfItsPictureIsPatchedInTime) {
  Region region(100, kTwoNodes);
  region.press(0, 1, Mode::kPlay, 130);
  region.press(0, 2, Mode::kPlay, 100, 44);
  region.run(40s);
  BlockSet& received = region.nodes[0].watchers.at(ViewerId{2}).received;
  const BlockRange hole{kFilm.timeline.block_from(150), kFilm.timeline.block_from(155)};
  ASSERT_TRUE((BlockSet(hole) - received).empty());
  received.erase(hole);
  region.nodes[0].policy.note_hole(region.now, ViewerId{2}, hole);
  region.run(14s);
  EXPECT_TRUE((BlockSet(hole) - received).empty());
  region.run(2s);
  EXPECT_EQ(region.nodes[0].plant.sending(region.now), 1);
}

TEST(Sharing, AViewerOutOfReachLeadsAStream) {
  Region region(100, kTwoNodes);
  region.press(0, 1, Mode::kPlay, 500);
  region.press(1, 1, Mode::kPlay, 0);
  region.run(60s);
  EXPECT_EQ(region.core.sending(region.now), 2);
  EXPECT_LT(to_stream_seconds(region.nodes[1].policy.figures(region.now).buffered), 4);
}

TEST(Sharing, WhenItsLeaderLeavesAFollowerLivesOnWhatIsHeld) {
  Region region(100, kTwoNodes);
  region.press(0, 1, Mode::kPlay, 130);
  region.press(1, 1, Mode::kPlay, 100);
  region.run(40s);
  region.nodes[0].policy.close(region.now, ViewerId{1});
  region.run(10s);
  EXPECT_EQ(region.core.sending(region.now), 0);
  region.run(30s);
  EXPECT_EQ(region.core.sending(region.now), 1);
}

TEST(Admission, NewcomersAreRefusedWhileAControlIsStillGranted) {
  Region region(100, {.streams = from_streams(12), .synch_buffer = from_stream_seconds(30)});
  int viewers = 0;
  do {
    ++viewers;
    region.press(0, viewers, Mode::kPlay, 60.0 * viewers);
    region.run(1s);
  } while (!region.nodes[0].watchers.at(ViewerId(viewers)).refused);
  EXPECT_GE(viewers, 9);
  region.press(0, 1, Mode::kPlay, 800);
  region.run(1s);
  EXPECT_NEAR(region.nodes[0].watchers.at(ViewerId{1}).picture->position_at(region.now), 801, 0.1);
}

TEST(Admission, ACrowdThatAsksAtOnceDoesNotTryAgainAtEachOthersAnswers) {
  constexpr int kCrowd = 200;
  Region region(4000, {.streams = from_streams(4000),
                       .synch_buffer = from_stream_seconds(2000),
                       .access_nodes = 1});
  for (int viewer = 1; viewer <= kCrowd; ++viewer) region.press(0, viewer, Mode::kPlay, 4 * viewer);
  region.run(1s);
  for (const auto& [id, watcher] : region.nodes[0].watchers) EXPECT_TRUE(watcher.picture);
  EXPECT_LT(region.nodes[0].plant.tries, 5 * kCrowd);
}

// Whatever the viewers do, and however short the budgets are: each box has its film a lead ahead,
// no node sends a block that it does not hold, and no budget is passed.
class Evening : public testing::TestWithParam<int> {};

TEST_P(Evening, KeepsTheInvariant) {
  Random random(GetParam());
  const double server_streams = random.between(15, 60);
  const AccessLimits limits{from_streams(random.between(12, 40)),
                            from_stream_seconds(random.between(40, 600)), 3};
  Region region(server_streams, limits);
  std::size_t plays_checked = 0;
  const auto check = [&] {
    ASSERT_LE(to_streams(region.server.load().reserved), server_streams + 1e-6);
    for (Region::Node& node : region.nodes) {
      ASSERT_LE(to_streams(node.policy.figures(region.now).reserved_streams),
                to_streams(limits.streams) + 1e-6);
      // The two hops' phases may differ by a moment, in which a block is still on its way.
      BlockSet rings;
      for (const RingView& ring : node.policy.rings(kFilm.id, Track::kPlay, region.now)) {
        rings.insert(ring.held);
      }
      node.forwarded.erase(node.buffer);
      ASSERT_LE(node.forwarded.size(), 8) << "blocks were sent on that the node did not hold";
      node.buffer = node.buffer & rings;
      for (const auto& [id, watcher] : node.watchers) {
        if (!watcher.picture) continue;
        const Phase least = *watcher.picture + kLead - kLeadSlack - 0.15;
        const BlockIndex owed = due_until(kFilm.timeline, least, region.now);
        const BlockIndex showing = due_until(kFilm.timeline, *watcher.picture, region.now);
        ASSERT_GE(watcher.received.first_absent(showing), owed) << "viewer " << raw(id);
        ++plays_checked;
      }
    }
  };
  for (int press = 0; press < 250 && !HasFatalFailure(); ++press) {
    const auto node = static_cast<int>(random.below(3));
    const auto viewer = static_cast<int>(1 + random.below(20));
    auto& watchers = region.nodes[node].watchers;
    if (const auto old = watchers.find(ViewerId(viewer));
        old != watchers.end() && old->second.refused) {
      watchers.erase(old);
    }
    const Mode mode = random.chance(0.7)   ? Mode::kPlay
                      : random.chance(0.5) ? Mode::kPause
                                           : Mode::kScan;
    region.press(node, viewer, mode, random.between(0, 400), random.chance(0.5) ? 4 : 44);
    region.run(to_duration(random.exponential(0.5)), check);
  }
  EXPECT_GT(plays_checked, 10'000);
}

INSTANTIATE_TEST_SUITE_P(Drawn, Evening, testing::Range(1, 13));

}  // namespace
}  // namespace kvod::sharing::test
