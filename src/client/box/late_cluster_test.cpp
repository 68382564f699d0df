// Lateness is not failure: a cluster that is short of time must not spend it on cures.
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

class LateCluster : public Field {
 protected:
  void seat(std::size_t home, int viewers) {
    for (FrameIndex viewer = 0; viewer < viewers; ++viewer) {
      watch(options(home), 2000 * (viewer % 4));
      run(20ms);
    }
    run(3s);
  }

  // So many can hold a node up.
  void seat_crowd() {
    add_node("", 400);
    run(500ms);
    seat(nodes.size() - 1, 104);
  }

  // Processes do not all get a processor at the same moment: here the servers are the last to.
  void stop_everything(Duration length) {
    now += length;
    for (auto& server : servers) server.stopped = true;
    run(400ms);
    for (auto& server : servers) server.stopped = false;
  }

  // The first `count` nodes have no time to spare.
  void strain(std::size_t count, Duration length) {
    for (const Time until = now + length; now < until; run(100ms)) {
      for (std::size_t id = 0; id < count; ++id) nodes[id].logic->note_strain(now, {1});
    }
  }

  std::uint64_t in_all(std::string_view event) const {
    std::uint64_t sum = 0;
    for (const Node& each : nodes) sum += each.status().events[event];
    return sum;
  }

  void expect_all_to_play_at_home() {
    for (Home& home : homes) home.frames.clear();
    run(2s);
    for (const Home& home : homes) {
      EXPECT_EQ(home.frames.size(), 50);
      EXPECT_EQ(home.moves(), 0);
      EXPECT_EQ(home.lost_frames, 0);
    }
  }
};

TEST_F(LateCluster, AShortStopOfEverythingCostsNoLinkAndNoSession) {
  for (const std::size_t home : {0, 1, 2}) seat(home, 4);
  stop_everything(1s);
  run(4s);
  EXPECT_EQ(in_all("link_down"), 0);
  EXPECT_EQ(in_all("adoptions"), 0);
  expect_all_to_play_at_home();
}

TEST_F(LateCluster, NoServerIsAskedForFilmThatIsOnlyLate) {
  seat_crowd();
  stop_everything(1s);
  run(4s);
  EXPECT_EQ(in_all("blocks_overdue"), 0);
  expect_all_to_play_at_home();
}

TEST_F(LateCluster, ALateNodeIsStillAskedForABlockThatItHasPassedOver) {
  seat(0, 40);
  strain(1, 2s);
  homes[0].line_loss = loses_film;
  strain(1, 600ms);
  homes[0].line_loss = {};
  strain(1, 9s);
  EXPECT_GT(nodes[0].status().sent.repair, 0);
  EXPECT_TRUE(homes[0].unharmed());
}

TEST_F(LateCluster, ANodeLeavesAGroupOnlyOnceItHasReadItsFilm) {
  for (int viewer = 0; viewer < 2; ++viewer) watch(options(viewer));
  run(5s);
  const std::size_t groups = nodes[0].groups.size();
  nodes[0].behind_since = now;
  for (Home& home : homes) home.box.close(now);
  run(2s);
  EXPECT_EQ(nodes[0].groups.size(), groups);
  nodes[0].behind_since = kNever;
  run(100ms);
  EXPECT_LT(nodes[0].groups.size(), groups);
}

TEST_F(LateCluster, AStopThatOutlastsEveryLeadCostsNoLinkNoSessionAndNoFrame) {
  seat_crowd();
  stop_everything(5s);
  run(15s);
  EXPECT_EQ(in_all("link_down") + in_all("adoptions"), 0);
  for (const Home& home : homes) EXPECT_EQ(home.interruptions, 1);
  expect_all_to_play_at_home();
}

TEST_F(LateCluster, AfterAVeryLongStopEachBoxIsStartedOnceAndAtItsOwnNode) {
  for (const std::size_t home : {0, 1, 2}) seat(home, 4);
  stop_everything(15s);
  run(4s);
  EXPECT_EQ(in_all("adoptions"), homes.size());
  expect_all_to_play_at_home();
}

TEST_F(LateCluster, ANodeThatStoodStillAloneForgetsTheBoxesThatHaveGone) {
  seat(0, 4);
  nodes[0].stopped = true;
  run(1s);
  nodes[0].stopped = false;
  run(100ms);
  EXPECT_EQ(nodes[0].status().sessions, 0);
}

TEST_F(LateCluster, AStarvedBoxLeavesABusyNodeForIdlePeers) {
  seat(0, 40);
  strain(1, 2s);
  nodes[0].plant_loss = loses_film;
  strain(1, 5s);
  for (const Home& home : homes) EXPECT_EQ(home.moves(), 1);
}

TEST_F(LateCluster, AnOpeningThatABusyNodeSendsNoFilmSaysSoWithinFiveSeconds) {
  seat_crowd();
  Home& home = watch(options(nodes.size() - 1), 500);
  home.line_loss = [](Address, ByteView datagram) { return is_film(datagram); };
  while (home.nodes.empty()) run(10ms);
  strain(nodes.size(), 4500ms);
  EXPECT_EQ(home.interruptions, 0);
  strain(nodes.size(), 500ms);
  EXPECT_EQ(home.interruptions, 1);
  home.line_loss = {};
  run(5s);
  ASSERT_TRUE(home.unharmed());
  EXPECT_EQ(home.frames.front().second, 500);
}

TEST_F(LateCluster, NobodyMovesAmongBusyNodesUnlessOneDies) {
  for (const std::size_t home : {0, 1, 2}) seat(home, 34);
  strain(3, 2s);
  nodes[2].plant_loss = loses_film;
  strain(3, 3s);
  EXPECT_EQ(in_all("adoptions") + in_all("guests_put_off"), 0);
  nodes[2].stopped = true;
  strain(2, 1s);
  EXPECT_EQ(nodes[0].status().boxes.guests + nodes[1].status().boxes.guests, 34);
}

TEST_F(LateCluster, StarvedBoxesPassOverAPeerThatIsBusyToo) {
  for (const std::size_t home : {0, 1}) seat(home, 40);
  strain(2, 2s);
  for (std::size_t index = 0; index < 6; ++index) {
    homes[index].line_loss = [this](Address from, ByteView datagram) {
      return from == nodes[0].address && is_film(datagram);
    };
  }
  strain(2, 5s);
  EXPECT_EQ(nodes[1].status().events["adoptions"], 0);
  EXPECT_EQ(nodes[2].status().boxes.guests, 6);
  EXPECT_GT(in_all("guests_put_off"), 0);
}

TEST_F(LateCluster, OnlyANodeThatIsShortOfTimeDropsStaleRequests) {
  seat(0, 40);
  nodes[0].reads_late = 300ms;
  run(2s);
  EXPECT_EQ(in_all("requests_stale"), 0);
  strain(1, 3s);
  EXPECT_GT(in_all("requests_stale"), 0);
}

TEST_F(LateCluster, ABoxThatHearsNoMulticastBacksOffFromABusyNodeToo) {
  seat(0, 40);
  homes[1].line_loss = [](Address, ByteView datagram) {
    return wire::kind_of(datagram) == wire::Kind::kBeacon;
  };
  run(10s);
  strain(1, 4s);
  std::array<int, 2> sent{};
  for (const std::size_t box : {0, 1}) homes[box].rewrite = [&sent, box](Bytes&) { ++sent[box]; };
  nodes[0].reads_late = 300ms;
  strain(1, 4s);
  EXPECT_GT(in_all("requests_stale"), 0);
  EXPECT_LE(sent[1], 2 * sent[0]);
  EXPECT_EQ(homes[1].moves(), 0);
}

TEST_F(LateCluster, MulticastIsTakenForLostOnlyByANodeThatHasCaughtUp) {
  seat(0, 1);
  nodes[0].groups.clear();
  nodes[0].behind_since = now;
  run(5s);
  EXPECT_EQ(in_all("multicast_lost"), 0);
  nodes[0].behind_since = kNever;
  run(600ms);
  EXPECT_EQ(in_all("multicast_lost"), servers.size());
}

TEST_F(LateCluster, ANodeThatKeepsItsTimersButReadsLateIsPatientWithItsLinks) {
  nodes[0].reads_late = 200ms;
  run(1s);
  for (auto& server : servers) server.stopped = true;
  run(500ms);
  EXPECT_EQ(nodes[0].status().events["link_down"], 0);
  EXPECT_EQ(nodes[1].status().events["link_down"], servers.size());
}

TEST_F(LateCluster, ANewcomerToABusyNodePlaysFromAnIdlePeer) {
  seat(0, 40);
  strain(1, 2s);
  const Home& newcomer = watch(options());
  strain(1, 1s);
  EXPECT_EQ(newcomer.refusal, std::nullopt);
  EXPECT_FALSE(newcomer.frames.empty());
  EXPECT_EQ(nodes[0].status().sessions, 40);
}

TEST_F(LateCluster, ARefusedBoxAsksNothingUntilItsTimeToRetry) {
  for (const std::size_t home : {0, 1, 2}) seat(home, 40);
  strain(3, 2s);
  Home& newcomer = watch(options());
  strain(3, 200ms);
  ASSERT_EQ(std::exchange(newcomer.refusal, {}), Refusal::kNoRoom);
  EXPECT_GT(newcomer.box.retry_at(), now + 3s);
  EXPECT_LT(newcomer.box.retry_at(), now + 5s);

  int sent = 0;
  newcomer.rewrite = [&sent](Bytes&) { ++sent; };
  newcomer.box.open(now, "film", 0);
  EXPECT_EQ(std::exchange(newcomer.refusal, {}), Refusal::kNoRoom);
  strain(3, 5s);
  EXPECT_EQ(sent, 0);

  for (auto& server : servers) server.stopped = true;
  newcomer.box.open(now, "film", 0);
  run(50ms);
  EXPECT_GT(sent, 0);
  EXPECT_EQ(newcomer.refusal, Refusal::kNoRoom) << "the servers are not asked a second time";
  EXPECT_EQ(nodes[0].status().sessions_refused, 2);
}

}  // namespace
}  // namespace kvod::box::test
