#include <gmock/gmock.h>

#include <numeric>

#include "access/session.h"
#include "access/test_cluster.h"
#include "core/random.h"

namespace kvod::access::test {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::IsEmpty;

// Every block from `first` on, once and in order, and at least `least` of them.
MATCHER_P2(runs_from, first, least, "") {
  std::vector<BlockIndex> expected(arg.size());
  std::iota(expected.begin(), expected.end(), first);
  return arg == expected && std::ssize(arg) >= least;
}

class Node : public testing::Test, public Cluster {
 protected:
  explicit Node(double streams = 100) : Cluster(streams) { run(300ms); }

  Box& viewer(std::uint64_t subscriber, BlockIndex block) {
    Box& box = add_box(subscriber);
    box.play(block);
    run(200ms);
    return box;
  }
  Server& busy_server() { return servers[servers[0].logic.status().load.reserved > 0 ? 0 : 1]; }
  std::uint64_t events(std::string_view name) const { return status().events[name]; }
};

// Its plant has room for one newcomer, and one viewer more who was admitted before.
class FullNode : public Node {
 protected:
  FullNode() : Node(3) {}
};

TEST_F(Node, AdmitsAViewerAndSendsALeadAndThenNormalPlay) {
  const Box& box = viewer(1, 100);
  EXPECT_EQ(box.status.granted(), 1);
  EXPECT_EQ(box.status.key()[0], 42);
  run(9400ms);
  EXPECT_THAT(box.blocks, runs_from(100, 24));
  EXPECT_LE(box.blocks.size(), 28);
  EXPECT_EQ(events("blocks_fetched"), 0);
  EXPECT_EQ(node->session_of(SubscriberId{1}, now)->box, box.address);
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

TEST_F(FullNode, RefusesANewcomerAndAForgedTicketButAdoptsARealOne) {
  viewer(1, 100);
  EXPECT_THAT(viewer(2, 900).status.refusal(), testing::HasSubstr("full"));

  const auth::Tickets tickets(keys);
  Box& forger = add_box(3);
  forger.want.set_ticket(tickets.issue(SubscriberId{4}, kFilm, forger.want.session()));
  forger.play(1500);
  Box& stray = add_box(4);
  stray.want.set_ticket(tickets.issue(SubscriberId{4}, kFilm, stray.want.session()));
  stray.play(2000);
  run(2s);
  EXPECT_THAT(forger.blocks, IsEmpty());
  EXPECT_THAT(forger.status.key(), IsEmpty());
  EXPECT_THAT(stray.blocks, runs_from(2000, 2));
  EXPECT_EQ(status().sessions_refused, 2);
}

TEST_F(FullNode, TellsAnAdmittedBoxForAsLongAsItHasNoStreamForIt) {
  const auto adopt = [&](std::uint64_t subscriber, BlockIndex block) -> Box& {
    Box& box = add_box(subscriber);
    box.want.set_ticket(
        auth::Tickets(keys).issue(SubscriberId{subscriber}, kFilm, box.want.session()));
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

TEST_F(FullNode, ARebootedBoxTakesOverItsSessionEvenAfterItHasExpired) {
  viewer(1, 100).stopped = true;
  run(6s);
  EXPECT_EQ(status().sessions, 0);
  viewer(2, 900);
  EXPECT_EQ(viewer(1, 110).status.granted(), 1);
}

TEST_F(Node, TheOldSessionsLastWantsDoNotTakeItBack) {
  Box& old = viewer(1, 100);
  const Box& rebooted = viewer(1, 300);
  old.repeat_want();
  run(10ms);
  EXPECT_EQ(status().sessions, 1);
  EXPECT_EQ(node->session_of(SubscriberId{1}, now)->box, rebooted.address);
}

TEST_F(Node, RefusesAnExpiredTokenAndARetiredTitle) {
  directory.put({.id = kFilm, .name = "film", .timeline = kTimeline, .retired = true});
  EXPECT_EQ(viewer(1, 0).status.refusal(), "the title is retired");
  now += 2h;
  run(500ms);
  EXPECT_EQ(viewer(2, 0).status.refusal(), "the token has expired");
}

TEST_F(Node, AViewingLeftOpenIsNoWayToStartAFilmOnAnExpiredToken) {
  const auto resume = [&](std::uint64_t subscriber) -> Box& {
    Box& box = add_box(subscriber);
    box.recall();
    run(50ms);
    box.play(0);
    run(200ms);
    return box;
  };
  EXPECT_NE(resume(1).want.ticket(), "");
  now += 2h;
  run(500ms);
  const Box& late = resume(2);
  EXPECT_EQ(late.status.refusal(), "the token has expired");
  EXPECT_EQ(late.status.key(), "");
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
  session.timeline = kTimeline;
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

TEST(RestartedNodes, WaitOutTheSecondThatTheirPredecessorsMayHaveSpent) {
  Cluster cluster(100, true);
  Box& box = cluster.add_box(1);
  box.play(100);
  cluster.run(1s);
  EXPECT_EQ(cluster.status().servers_up, 0);
  EXPECT_THAT(box.blocks, IsEmpty());
  cluster.run(1500ms);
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
  EXPECT_EQ(server.logic.status().load.reserved, 0);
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

TEST_F(Node, ARebootedBoxThatLooksElsewhereAndComesBackIsStillKnown) {
  Box& box = viewer(1, 100);
  box.want.set_session(box.want.session() + 1);
  box.repeat_want();
  run(200ms);
  ASSERT_EQ(events("takeovers"), 1);

  wire::FromBox goodbye;
  goodbye.mutable_leave()->set_session(box.want.session());
  box.say(goodbye);
  run(2s);
  EXPECT_EQ(events("takeovers"), 2);
}

TEST_F(Node, JunkAndFilmFromStrangersAreOnlyCounted) {
  Box& box = viewer(1, 100);
  Random random(1);
  for (int count = 0; count < 2000; ++count) {
    Bytes junk(random.below(200));
    for (std::uint8_t& byte : junk) byte = random.below(random.chance(0.7) ? 5 : 256);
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
