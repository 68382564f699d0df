#include <gmock/gmock.h>

#include "base/core/random.h"
#include "service/access/session.h"
#include "service/access/test_node.h"

namespace kvod::access::test {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::IsEmpty;

TEST_F(Node, AdmitsAViewerAndSendsALeadAndThenNormalPlay) {
  const Box& box = viewer(1, 100);
  EXPECT_EQ(box.status.granted(), 1);
  EXPECT_EQ(box.status.key()[0], 42);
  run(9400ms);
  EXPECT_THAT(box.blocks, runs_from(100, 24));
  EXPECT_LE(box.blocks.size(), 28);
  EXPECT_EQ(events("blocks_fetched"), 0);
  EXPECT_EQ(node->sessions_of(SubscriberId{1}, now).at(0).box, box.address);
}

class StrainedNode : public testing::Test {
 protected:
  void strain(double share, Duration length) {
    for (const Time until = cluster.now + length; cluster.now < until; cluster.run(100ms)) {
      cluster.node->note_strain(cluster.now, {share});
    }
  }

  Cluster cluster{300};
};

TEST_F(StrainedNode, KeepsTimeForACrowdToBreakUp) {
  for (std::uint64_t subscriber = 1; subscriber <= 100; ++subscriber) {
    cluster.viewer(subscriber, 100, 20ms);
  }
  cluster.run(10s);
  strain(0.4, 7s);
  EXPECT_EQ(cluster.viewer(101, 100).status.granted(), 1);
  strain(0.7, 7s);
  EXPECT_EQ(cluster.viewer(102, 100).status.refusal(), "the service is busy");
}

TEST_F(StrainedNode, TakesNoNewcomerBeforeItIsLateUnlessItsViewersAreFew) {
  strain(0.9, 2s);
  for (std::uint64_t subscriber = 1; subscriber <= 100; ++subscriber) {
    cluster.viewer(subscriber, static_cast<BlockIndex>(3 * subscriber), 20ms);
  }
  cluster.run(1s);
  ASSERT_EQ(cluster.status().sessions, 100);

  strain(0.9, 200ms);
  EXPECT_EQ(cluster.viewer(101, 100).status.refusal(), "the service is busy");
  EXPECT_EQ(to_streams(cluster.status().capacity), 300) << "those who are in lose nothing";
  strain(0.7, 7s);
  EXPECT_EQ(cluster.viewer(102, 100).status.granted(), 1);

  strain(0.9, 2s);
  ASSERT_EQ(cluster.viewer(103, 100).status.refusal(), "the service is busy");
  strain(0.1, 1s);
  EXPECT_EQ(cluster.viewer(104, 100).status.granted(), 1) << "with time to spare it opens soon";
}

TEST_F(StrainedNode, TakesNoNewcomerWhileItsClusterFillsItsCores) {
  const auto fill = [this](double share, int seconds) {
    for (int left = 10 * seconds; left > 0; --left, cluster.run(100ms)) {
      cluster.node->note_strain(cluster.now, {.cores_used = share});
    }
  };
  for (std::uint64_t subscriber = 1; subscriber <= 100; ++subscriber) {
    cluster.viewer(subscriber, 100, 20ms);
  }
  fill(0.8, 6);
  fill(1, 1);
  EXPECT_EQ(cluster.viewer(101, 100).status.granted(), 1) << "one full second is a hiccup";
  fill(1, 4);
  EXPECT_EQ(cluster.viewer(102, 100).status.refusal(), "the service is busy");
  fill(0.8, 2);
  EXPECT_EQ(cluster.viewer(103, 100).status.granted(), 1);
}

TEST_F(Node, NeighborsComeToShareOneMulticast) {
  const Box& first = viewer(1, 100);
  const Box& second = viewer(2, 100);
  run(10s);
  EXPECT_EQ(status().streams, 1);
  EXPECT_EQ(first.groups, second.groups);
  EXPECT_EQ(first.groups.size(), 2);
  EXPECT_EQ(node->view_of(kFilm, now).sessions.size(), 2);
}

TEST_F(Node, AReorderedWantDoesNotUndoALaterCommand) {
  Box& box = viewer(1, 100);
  const wire::Want stale = box.want;
  box.play(500);
  run(10ms);
  box.blocks.clear();
  const wire::Want latest = std::exchange(box.want, stale);
  box.repeat_want();
  box.want = latest;
  run(2s);
  EXPECT_EQ(box.status.granted(), 2);
  EXPECT_THAT(box.blocks, testing::Each(testing::Ge(500)));
}

TEST_F(FullNode, CountsNoRefusalWhenItPutsOffAHomecoming) {
  for (const std::uint64_t subscriber : {1, 2, 3}) {
    Box& box = add_box(subscriber);
    give_grant(box, subscriber);
    box.want.set_homecoming(true);
    box.play(static_cast<BlockIndex>(500 * subscriber));
    run(4s);
  }
  EXPECT_NE(boxes.back().status.refusal(), "");
  EXPECT_EQ(status().sessions_refused, 0);
}

TEST_F(FullNode, TellsAnAdmittedBoxForAsLongAsItHasNoStreamForIt) {
  const auto adopt = [&](std::uint64_t subscriber, BlockIndex block) -> Box& {
    Box& box = add_box(subscriber);
    give_grant(box, subscriber);
    box.play(block);
    run(2s);
    return box;
  };
  Box& first = adopt(1, 100);
  EXPECT_FALSE(adopt(2, 900).status.full());
  const Box& third = adopt(3, 1500);
  EXPECT_TRUE(third.status.full());
  first.stopped = true;
  run(6s);
  EXPECT_FALSE(third.status.full());
  EXPECT_EQ(third.status.granted(), 1);
}

TEST_F(Node, FetchesOnlyWhatTheViewerHasBeenSent) {
  Box& box = viewer(1, 100);
  run(3200ms);
  box.blocks.clear();
  for (const BlockIndex block : {-1, 50, 130, kTimeline.blocks()}) box.fetch(block);
  box.fetch(101, true);
  box.fetch(101);
  run(100ms);
  EXPECT_THAT(box.blocks, Contains(101));
  EXPECT_EQ(events("asks_ignored"), 5);
  EXPECT_EQ(events("repairs_missed"), 1) << "the node had let it go, and asked a server";
}

TEST(Session, LaterHolesCannotUseUpTheAllowanceForTheNextOne) {
  Session session;
  session.cadence = kTimeline.cadence();
  const Time now{100s};
  wire::Hole hole;
  hole.set_block(10);
  ASSERT_TRUE(may_miss(now, session, 0, hole));
  while (may_miss(now, session, 0, hole)) session.misses.spend(now, kTimeline.block_length());
  hole.set_block(1);
  EXPECT_TRUE(may_miss(now, session, 0, hole));
}

TEST_F(Node, OneViewerHammeringTheRemoteIsThrottledAndStillObeyed) {
  const Box& bystander = viewer(1, 100);
  Box& hammer = viewer(2, 1000);
  for (BlockIndex press = 0; press < 500; ++press) {
    hammer.play(1000 + 10 * press);
    run(4ms);
  }
  run(400ms);
  EXPECT_EQ(hammer.status.granted(), 501);
  EXPECT_THAT(hammer.blocks, Contains(5990));
  EXPECT_GT(events("controls_throttled"), 450);
  EXPECT_THAT(bystander.blocks, runs_from(100, 10));
}

TEST_F(Node, ABoxThatKeepsChangingItsWordOnMulticastIsRestartedNoFasterThanItsCommands) {
  Box& fickle = viewer(1, 1000);
  int changes = 0;
  for (int word = 0; word < 500; ++word) {
    const std::size_t before = node->status(now).boxes.without_multicast;
    fickle.want.set_no_multicast(word % 2 == 0);
    fickle.repeat_want();
    run(4ms);
    changes += node->status(now).boxes.without_multicast < before ? 1 : 0;
  }
  EXPECT_LE(changes, 10 + 5 * 2);
  run(2s);
  EXPECT_EQ(node->status(now).boxes.without_multicast, 0);
}

TEST_F(Node, AServersFailureLosesNoBlockAndMovesNoBox) {
  const Box& box = viewer(1, 100);
  run(2s);
  busy_server().stopped = true;
  for (int beat = 0; beat < 100; ++beat) {
    run(50ms);
    ASSERT_TRUE(box.beacon.serving());
  }
  EXPECT_THAT(box.blocks, runs_from(100, 19));
}

TEST_F(Node, CutFromAllServersItSendsBoxesElsewhereUntilTheyAreBack) {
  for (Server& server : servers) server.stopped = true;
  run(400ms);
  const Box& box = viewer(1, 100);
  EXPECT_FALSE(box.beacon.serving());
  EXPECT_TRUE(box.status.go_elsewhere());
  for (Server& server : servers) server.stopped = false;
  run(1500ms);
  EXPECT_TRUE(box.beacon.serving());
  EXPECT_EQ(box.status.granted(), 1);
}

TEST_F(Node, CutFromTheOnlyServerItSendsAwayOnlyThoseWhoWaitForIt) {
  const Box& playing = viewer(1, 100);
  Box& jumping = viewer(2, 1000);
  for (Server& server : servers) server.stopped = true;
  directory.servers.erase(ServerId{1});
  run(400ms);
  jumping.play(2000);
  run(1s);
  EXPECT_TRUE(playing.beacon.serving()) << "the server may be down for all nodes";
  EXPECT_FALSE(playing.status.go_elsewhere());
  EXPECT_TRUE(jumping.status.go_elsewhere());
}

TEST_F(Node, WokenNodesSendNothingOfWhatFellDueWhileTheySlept) {
  viewer(1, 100).stopped = true;
  Server& server = busy_server();
  run(1s);
  const double sent = status().sent.total() + server.logic.status().sent.total();
  node_host.stopped = server.stopped = true;
  run(3s);
  node_host.stopped = server.stopped = false;
  run(1s);
  EXPECT_EQ(status().sent.total() + server.logic.status().sent.total(), sent);
  EXPECT_TRUE(status().serving);
}

TEST(RestartedNodes, WaitOutWhatTheirPredecessorsMayHaveSentAheadAndNoLonger) {
  Cluster cluster(100, true);
  Box& box = cluster.add_box(1);
  box.play(100);
  cluster.run(270ms);  // at 1.25 MB a second
  EXPECT_EQ(cluster.status().servers_up, 0);
  EXPECT_THAT(box.blocks, IsEmpty());
  cluster.run(230ms);
  EXPECT_TRUE(cluster.status().serving);
  cluster.run(2s);
  EXPECT_THAT(box.blocks, runs_from(100, 4));
}

TEST_F(Node, AShortPauseOfItsOwnIsNotBlamedOnTheServers) {
  node_host.stopped = true;
  run(200ms);
  node_host.stopped = false;
  run(1s);
  EXPECT_EQ(events("link_down"), 0);
}

TEST_F(Node, ADrainedServerHandsItsFeedsOverWithNoHole) {
  const Box& box = viewer(1, 100);
  Server& server = busy_server();
  server.logic.drain(now);
  run(5s);
  EXPECT_EQ(to_streams(server.logic.status().load.reserved), 0);
  EXPECT_THAT(box.blocks, runs_from(100, 15));
}

TEST_F(Node, DrainingAsksTheBoxesToMoveOneByOneAndFeedsThemMeanwhile) {
  for (int box = 1; box <= 10; ++box) viewer(box, 100 * box);
  const auto asked = [&] {
    return std::ranges::count_if(boxes, [](const Box& box) { return box.status.go_elsewhere(); });
  };
  node->drain(now);
  run(250ms);
  EXPECT_EQ(asked(), 5);
  EXPECT_TRUE(boxes[0].beacon.serving());
  run(4s);
  EXPECT_EQ(asked(), 10);
  EXPECT_FALSE(boxes[0].beacon.serving());
  EXPECT_THAT(boxes[0].blocks, runs_from(100, 17));
}

TEST_F(Node, FilmFromAServerWithASlowClockKeepsComingInTime) {
  for (Server& server : servers) server.drift = -0.002;
  const Box& box = viewer(1, 100);
  run(300s);
  EXPECT_THAT(box.blocks, runs_from(100, 629));
  EXPECT_EQ(events("blocks_fetched"), 0);
}

TEST_F(Node, JunkAndFilmFromStrangersAreOnlyCounted) {
  Box& box = viewer(1, 100);
  Random random(1);
  for (int count = 0; count < 2000; ++count) {
    Bytes junk(random.below(200));
    for (std::uint8_t& byte : junk) {
      byte = random.below(random.chance(0.7) ? wire::kLinkVersion + 1 : 256);
    }
    box.send(count % 2 == 0 ? kNodeAddress : servers[0].address, junk);
  }
  box.want.mutable_next()->set_frame(-5);
  box.repeat_want();
  run(1s);
  for (const char* event :
       {"datagram_malformed", "media_from_stranger", "link_rejected", "box_message_malformed"}) {
    EXPECT_GT(events(event), 0) << event;
  }
  EXPECT_THAT(box.blocks, runs_from(100, 7));
}

}  // namespace
}  // namespace kvod::access::test
