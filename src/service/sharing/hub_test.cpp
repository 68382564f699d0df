#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "service/sharing/stream_lease.h"
#include "service/sharing/test_region.h"

namespace kvod::sharing::test {
namespace {

class Hub : public testing::Test {
 protected:
  static AccessLimits limits_of(int node, int nodes) {
    AccessLimits limits{.streams = from_streams(60),
                        .synch_buffer = from_stream_seconds(300),
                        .access_nodes = 3,
                        .id = AccessId(node)};
    for (int peer = 0; peer < nodes; ++peer) {
      if (peer != node) limits.peers.push_back(AccessId(peer));
    }
    return limits;
  }

  void join(int nodes) {
    for (int node = 0; node < nodes; ++node) {
      region.nodes[node].policy.set_limits(region.now, limits_of(node, nodes));
    }
    region.run(2s);
  }

  // Returns whether one more, who shares nothing, is admitted.
  bool admits(int node) {
    ++viewers;
    region.press(node, viewers, Mode::kPlay, 5.0 * viewers, 4);
    region.run(600ms);
    return watcher(node, viewers).picture.has_value();
  }

  Region::Watcher& watcher(int node, int viewer) {
    return region.nodes[node].watchers.at(ViewerId(viewer));
  }

  Region region{1000, limits_of(0, 1)};
  int viewers = 0;
};

TEST_F(Hub, OnceANodeHasLeftItTheRestKeepNoControlWaitingForASecondFailure) {
  join(3);
  for (int count = 0; count < 60; ++count) ASSERT_TRUE(admits(count % 2));
  for (const int viewer : {101, 102, 103, 104}) region.press(0, viewer, Mode::kPlay, 700, 4);
  region.run(1s);
  join(2);
  EXPECT_FALSE(admits(0));

  region.press(0, 1, Mode::kPause, 40);
  region.run(2s);
  region.press(0, 1, Mode::kPlay, 40);
  region.press(0, 104, Mode::kPlay, 600);
  region.run(1s);
  EXPECT_TRUE(watcher(0, 1).picture);
  EXPECT_NEAR(watcher(0, 104).picture->position_at(region.now), 601, 0.2);
}

TEST_F(Hub, ABoxThatHasLostItsFilmIsSentItAgainByANodeThatIsBusyButPunctual) {
  join(3);
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(admits(0));
  for (const int viewer : {101, 102, 103, 104}) region.press(0, viewer, Mode::kPlay, 700, 4);
  region.run(5s);
  AccessLimits limits = limits_of(0, 3);
  limits.short_of_time = true;
  limits.processors = from_streams(10);
  AccessPolicy& policy = region.nodes[0].policy;
  policy.set_limits(region.now, limits);
  region.press(0, 104, Mode::kPlay, 500);
  region.run(1s);
  ASSERT_EQ(policy.figures(region.now).waiting_controls, 1);
  EXPECT_NEAR(policy.figures(region.now).waited[raw(WaitCause::kBookedTime)], 1, 0.1);
  EXPECT_EQ(policy.figures(region.now).waited[raw(WaitCause::kLink)], 0);

  Region::Watcher& starved = watcher(0, 1);
  const FrameIndex frame = kFilm.timeline.frame_at(starved.picture->position_at(region.now) - 1.8);
  starved.received = {};
  starved.wanted = {++starved.command, Mode::kPlay, frame};
  starved.wanted.renews = true;
  policy.control(region.now, ViewerId{1}, starved.wanted);
  region.run(500ms);
  EXPECT_TRUE(starved.received.contains(kFilm.timeline.block_of(frame)));
  EXPECT_EQ(policy.figures(region.now).waiting_controls, 1);
}

TEST_F(Hub, ALateNodeBeginsOneStartAtATime) {
  join(3);
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(admits(0));
  region.run(5s);
  AccessLimits limits = limits_of(0, 3);
  limits.starts = from_streams(0.5);
  AccessPolicy& policy = region.nodes[0].policy;
  policy.set_limits(region.now, limits);
  for (const int viewer : {1, 2, 3}) region.press(0, viewer, Mode::kPlay, 300.0 * viewer + 11);
  for (const Time until = region.now + 5s; region.now < until; region.run(20ms)) {
    EXPECT_LE(policy.figures(region.now).starting_streams, kUsualLine);
  }
  EXPECT_EQ(policy.figures(region.now).waiting_controls, 0);
}

TEST_F(Hub, ALateNodeThatIsFullGivesAStalledCrowdAStreamThatItsBoxesCanHold) {
  for (int viewer = 101; viewer <= 110; ++viewer) region.press(0, viewer, Mode::kPlay, 700, 4);
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(admits(0));
  AccessLimits limits = limits_of(0, 1);
  limits.impairment = from_streams(45);
  limits.streams -= limits.impairment;
  limits.short_of_time = true;
  AccessPolicy& policy = region.nodes[0].policy;
  policy.set_limits(region.now, limits);
  region.run(2s);
  const auto fellows = [&] { return policy.view(ViewerId(101), region.now)->fellow_riders; };
  ASSERT_EQ(fellows(), 9);

  for (int viewer = 101; viewer <= 104; ++viewer) {
    Phase& picture = *watcher(0, viewer).picture;
    picture = picture - 1.8;
    const Timeline& timeline = *policy.timeline_of(ViewerId(viewer));
    policy.correct(region.now, ViewerId(viewer),
                   timeline.frame_at(picture.position_at(region.now)));
  }
  region.run(4s);
  EXPECT_EQ(fellows(), 3);
  EXPECT_LE(policy.figures(region.now).reserved_streams, limits.streams);
}

TEST_F(Hub, ANodeThatStartsBesideADeadPeerKeepsNoRoomForIt) {
  region.nodes[0].policy.set_limits(region.now, limits_of(0, 2));
  for (int viewer = 1; viewer <= 45; ++viewer) {
    region.press(0, viewer, Mode::kPlay, 700, 4, Standing::kAdmitted);
  }
  region.run(4s);
  for (int viewer = 1; viewer <= 45; ++viewer) {
    region.press(0, viewer, Mode::kPlay, 10.0 * viewer);
    region.run(600ms);
    ASSERT_NEAR(watcher(0, viewer).picture->position_at(region.now), 10.0 * viewer, 1);
  }
}

TEST_F(Hub, ANodeThatRestartsLearnsFromItsPeerThatAThirdHasLeft) {
  join(3);
  for (int count = 0; count < 50; ++count) ASSERT_TRUE(admits(1));
  for (int viewer = 101; viewer <= 110; ++viewer) {
    region.press(1, viewer, Mode::kPlay, 700, 4, Standing::kAdmitted);
  }
  region.run(1s);
  region.nodes[1].policy.set_limits(region.now, limits_of(1, 2));
  region.restart(0, limits_of(0, 2));
  for (int viewer = 201; viewer <= 230; ++viewer) {
    region.press(0, viewer, Mode::kPlay, 700, 4, Standing::kAdmitted);
  }
  region.run(4s);
  for (int viewer = 201; viewer <= 220; ++viewer) {
    region.press(0, viewer, Mode::kPlay, 10.0 * (viewer - 200));
    region.run(600ms);
    ASSERT_NEAR(watcher(0, viewer).picture->position_at(region.now), 10.0 * (viewer - 200), 1);
  }
}

TEST_F(Hub, ANodeThatHasJustRestartedKeepsNewcomersWaitingButRefusesNone) {
  AccessLimits limits = limits_of(0, 1);
  limits.restarted = true;
  region.restart(0, limits);
  for (int viewer = 1; viewer <= 20; ++viewer) region.press(0, viewer, Mode::kPlay, 10.0 * viewer);
  region.run(5s);
  for (int viewer = 1; viewer <= 20; ++viewer) EXPECT_TRUE(watcher(0, viewer).picture) << viewer;
}

TEST_F(Hub, ACrowdThatPausesLeavesNewcomersAsMuchRoomAsWhenItPlayed) {
  const auto grow = [this](int node) {
    AccessLimits limits = limits_of(node, 2);
    limits.streams = from_streams(120);
    region.nodes[node].policy.set_limits(region.now, limits);
  };
  grow(0);
  grow(1);
  for (int viewer = 101; viewer <= 250; ++viewer) {
    region.press(0, viewer, Mode::kPlay, 700 + (viewer - 101) / 10.0);
    region.run(100ms);
  }
  region.run(3s);
  for (int viewer = 101; viewer <= 250; ++viewer) {
    ASSERT_TRUE(watcher(0, viewer).picture);
    region.press(0, viewer, Mode::kPause, 718);
  }
  region.run(1s);
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(admits(0));
}

TEST_F(Hub, ACrowdThatComesPausedFromAnotherNodeCountsAsOneThatPausedHere) {
  join(2);
  const double idle = to_streams(region.server.load().for_newcomers);
  for (int viewer = 101; viewer <= 200; ++viewer) {
    region.press(0, viewer, Mode::kPause, 700 + viewer / 50.0, 8, Standing::kAdmitted);
  }
  region.run(4s);
  EXPECT_NEAR(to_streams(region.server.load().for_newcomers), idle, 15);
}

// A node whose small buffer is empty would spend half of what merges may hold to save one stream.
TEST_F(Hub, MergesLeaveRoomInTheBufferForAPeersViewers) {
  const auto for_merges = [this] {
    region.run(3s);
    return 2 * region.nodes[0].policy.figures(region.now).stream_worth;
  };
  join(2);
  ASSERT_TRUE(admits(0));
  const Seconds beside_an_empty_peer = for_merges();

  for (int count = 0; count < 6; ++count) ASSERT_TRUE(admits(1));
  EXPECT_NEAR(beside_an_empty_peer - for_merges(), 6 * 0.9, 0.5);
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(admits(1));
  EXPECT_LE(beside_an_empty_peer - for_merges(), 300.0 / 40);
}

TEST_F(Hub, TheFilmThatMergesHoldLeavesThatRoomFree) {
  for (int node = 0; node < 2; ++node) {
    AccessLimits limits = limits_of(node, 2);
    limits.synch_buffer = from_stream_seconds(60);
    region.nodes[node].policy.set_limits(region.now, limits);
  }
  region.run(2s);
  Seconds most = 0;
  for (int count = 1; count <= 44; ++count) {
    ASSERT_TRUE(admits(count % 2));
    const Seconds for_guests = std::min(0.9 * count / 2, 60.0 / 40);
    for (const Region::Node& node : region.nodes) {
      const Seconds held = to_stream_seconds(node.policy.figures(region.now).buffered);
      EXPECT_LT(held + for_guests, 60) << count;
      most = std::max(most, held);
    }
  }
  EXPECT_GT(most, 20) << "nobody merged";
}

TEST_F(Hub, KeepsTheRoomOfBoxesThatFellSilentForAFewMinutes) {
  join(2);
  while (admits(viewers % 2)) {
  }
  ASSERT_GT(viewers, 40);
  for (int viewer = 1; viewer <= 19; viewer += 2) {
    region.nodes[0].policy.expect_back(region.now, ViewerId(viewer));
    region.nodes[0].policy.close(region.now, ViewerId(viewer));
  }
  for (int tries = 0; tries < 4; ++tries) {
    region.run(30s);
    EXPECT_FALSE(admits(tries % 2));
  }
  region.run(70s);
  EXPECT_TRUE(admits(1));
}

TEST_F(Hub, OnlyTheAbsentScreenEndsItsAbsence) {
  join(2);
  while (admits(viewers % 2)) {
  }
  AccessPolicy& policy = region.nodes[0].policy;
  const auto open_again = [this](int viewer, Standing standing) {
    region.nodes[0].watchers.erase(ViewerId(viewer));
    region.press(0, viewer, Mode::kPlay, 5.0 * viewer, 4, standing);
    region.run(2s);
    return watcher(0, viewer).picture.has_value();
  };
  for (int viewer = 1; viewer <= 19; viewer += 2) {
    policy.expect_back(region.now, ViewerId(viewer));
    policy.close(region.now, ViewerId(viewer));
  }
  for (int switches = 0; switches < 10; ++switches) {
    ASSERT_TRUE(open_again(21, Standing::kAdmitted));
  }
  EXPECT_FALSE(admits(0));

  for (int viewer = 1; viewer <= 5; viewer += 2) {
    ASSERT_TRUE(open_again(viewer, Standing::kRebooted));
    policy.close(region.now, ViewerId(viewer));
  }
  region.run(2s);
  EXPECT_TRUE(admits(0));
}

TEST_F(Hub, AnAbsentScreenHasItsOwnRoomAsANewcomer) {
  join(2);
  while (admits(viewers % 2)) {
  }
  region.nodes[0].policy.expect_back(region.now, ViewerId(1));
  region.nodes[0].policy.close(region.now, ViewerId(1));
  region.nodes[0].watchers.erase(ViewerId(1));
  while (admits(0)) {
  }
  region.press(0, 1, Mode::kPlay, 2000, 4);
  region.run(2s);
  EXPECT_TRUE(watcher(0, 1).picture);
}

TEST_F(Hub, ExpectedToFailBoxesThatComeBackMuchLaterLeaveTheRoomForAFailure) {
  join(2);
  const auto fill = [this] {
    while (admits(viewers % 2)) {
    }
  };
  fill();
  for (int viewer = 1; viewer <= 39; viewer += 2) {
    region.nodes[0].policy.expect_back(region.now, ViewerId(viewer));
    region.nodes[0].policy.close(region.now, ViewerId(viewer));
  }
  for (int tries = 0; tries < 7; ++tries) {
    region.run(30s);
    fill();
  }
  for (int viewer = 201; viewer <= 220; ++viewer) {
    region.press(0, viewer, Mode::kPlay, 5.0 * (viewer - 200), 4, Standing::kRebooted);
  }
  region.run(5s);
  ASSERT_TRUE(watcher(0, 220).picture);
  const int streams =
      region.nodes[0].plant.sending(region.now) + region.nodes[1].plant.sending(region.now);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(streams, 60), "streams");
}

TEST_F(Hub, ServersKeepRoomForATitleOnFlashUnlessThePeerHasThatVeryTitle) {
  const auto stock = [this](int node, int first, int last) {
    for (int title = first; title <= last; ++title) {
      region.nodes[node].policy.set_resident(region.now, TitleId(title), Track::kPlay, true);
    }
  };
  stock(0, 1, 300);
  stock(1, 2, 301);
  join(2);
  region.run(5s);
  const double idle = to_streams(region.server.load().for_newcomers);
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(admits(0));
  region.run(3s);
  EXPECT_NEAR(to_streams(region.server.load().for_newcomers), idle - 20, 2);

  stock(1, 1, 1);
  region.run(40s);
  EXPECT_NEAR(to_streams(region.server.load().for_newcomers), idle, 1);
}

TEST(DeadDrive, LeavesNoFilmThatTheNodeOnlyThinksItHolds) {
  Region region(100, {.streams = from_streams(600), .synch_buffer = from_stream_seconds(3000)});
  AccessPolicy& policy = region.nodes[0].policy;
  policy.set_resident(region.now, kFilm.id, Track::kPlay, true);
  for (int viewer = 1; viewer <= 30; ++viewer) region.press(0, viewer, Mode::kPlay, 100);
  policy.set_resident(region.now, kFilm.id, Track::kPlay, false);
  region.run(5s);
  EXPECT_TRUE(region.nodes[0].buffer.contains(kFilm.timeline.block_from(105)));
}

TEST(StreamLease, CountsForOneStreamHoweverFarAheadItsPiecesAre) {
  const Timeline opera{.extent = {.end = 25 * 3 * 3600}};
  const Time now(1h);
  capacity::Budget budget(from_streams(100), {});
  budget.advance(now);
  BlockSet pieces;
  for (BlockIndex from = 0; from + 100 < opera.blocks(); from += 200) {
    pieces.insert({from, from + 100});
  }
  StreamLease lease;
  lease.book(budget, opera, kOneStream, Phase::passing(0, now), pieces, now);
  EXPECT_EQ(budget.reserved(), kOneStream);
}

// A whole neighborhood lands in one instant, a second of film apart.
class Rush : public testing::Test {
 protected:
  static constexpr int kGuests = 800;

  Rush() {
    for (int guest = 1; guest <= kGuests; ++guest) {
      const Timeline& timeline = kFilm.timeline;
      const BlockIndex block = timeline.block_from(guest);
      Command& command = node.watchers[ViewerId(guest)].wanted;
      command = {1, Mode::kPlay, timeline.first_frame(block),
                 BlockRange{block, block + (is_nearly_dry(guest) ? 1 : 3)}};
      node.policy.open(region.now, ViewerId(guest), kFilm, Standing::kAdmitted,
                       {.buffer = from_stream_seconds(8), .repair_share = 0}, command);
    }
  }

  static bool is_nearly_dry(int guest) { return guest % 20 == 0; }
  bool is_fed(int guest) const { return node.watchers.at(ViewerId(guest)).picture.has_value(); }

  Region region{4000, {.streams = from_streams(4000), .synch_buffer = from_stream_seconds(9000)}};
  Region::Node& node = region.nodes[0];
};

TEST_F(Rush, GuestsWhoseFilmRunsOutFirstAreFedFirst) {
  region.run(Region::kTick);
  EXPECT_FALSE(is_fed(kGuests - 1));
  for (int guest = 1; guest <= kGuests; ++guest) {
    EXPECT_TRUE(is_fed(guest) || !is_nearly_dry(guest)) << guest;
  }
}

TEST_F(Rush, GuestsAreRegroupedOnlyOnceAllHaveLanded) {
  region.run(500ms);
  for (int guest = 1; guest <= kGuests; ++guest) ASSERT_TRUE(is_fed(guest)) << guest;
  EXPECT_EQ(node.policy.figures(region.now).buffered, ByteCount{}) << "a regrouping books that";
  region.run(20s);
  EXPECT_LT(region.core.sending(region.now), kGuests / 4);
}

TEST(Landing, AGuestPinsNoFilmThatItHasBeenSentThoughRegroupingIsPutOff) {
  Region region(100, {.streams = from_streams(2000), .synch_buffer = from_stream_seconds(9000)});
  region.press(0, 1, Mode::kPlay, 100, 4, Standing::kAdmitted);
  // These make it a rush, and take no film.
  for (int guest = 2; guest <= 900; ++guest) {
    region.press(0, guest, Mode::kPause, 800, 4, Standing::kAdmitted);
  }
  region.run(600ms);
  const auto rings = region.nodes[0].policy.rings(kFilm.id, Track::kPlay, region.now);
  ASSERT_EQ(rings.size(), 1);
  EXPECT_LE(rings[0].held.size(), 2);
}

// Whether the last of many guests is soon fed the place that it jumps to as it lands.
bool jumps_at_once(double server_streams, double node_streams) {
  constexpr int kGuests = 500;
  Region region(server_streams,
                {.streams = from_streams(node_streams), .synch_buffer = from_stream_seconds(9000)});
  for (int guest = 1; guest < kGuests; ++guest) {
    region.press(0, guest, Mode::kPause, 800, 4, Standing::kAdmitted);
  }
  region.press(0, kGuests, Mode::kPlay, 100, 8, Standing::kAdmitted);
  region.press(0, kGuests, Mode::kPlay, 500);
  const BlockSet& received = region.nodes[0].watchers.at(ViewerId{kGuests}).received;
  region.run(2 * Region::kTick);
  const bool at_once = received.contains(kFilm.timeline.block_from(501));
  region.run(1s);
  EXPECT_TRUE(received.contains(kFilm.timeline.block_from(501)));
  return at_once;
}

TEST(Landing, AGuestsControlWaitsForOtherGuestsOnlyWhereRoomIsShort) {
  EXPECT_TRUE(jumps_at_once(1000, 1000));
  EXPECT_FALSE(jumps_at_once(50, 1000));
  EXPECT_FALSE(jumps_at_once(1000, 50));
}

// Of so many who jump at once on a node whose sender owes film, those who are granted soon.
std::ptrdiff_t jumps_beside_owed_film(double node_streams, int viewers) {
  Region region(2000,
                {.streams = from_streams(node_streams), .synch_buffer = from_stream_seconds(9000)});
  Region::Node& node = region.nodes[0];
  for (int viewer = 1; viewer <= viewers; ++viewer) region.press(0, viewer, Mode::kPlay, 100);
  region.run(5s);
  node.plant.owes = true;
  for (int viewer = 1; viewer <= viewers; ++viewer) region.press(0, viewer, Mode::kPlay, 500);
  region.run(200ms);
  return std::ranges::count_if(node.watchers, [&](const auto& each) {
    return each.second.picture.value_or(Phase{}).position_at(region.now) > 400;
  });
}

TEST(Landing, StartsLeaveMostOfTheSpareToFilmThatIsOwed) {
  EXPECT_EQ(jumps_beside_owed_film(50, 5), 0);
  EXPECT_EQ(jumps_beside_owed_film(1000, 5), 5);
  EXPECT_LT(jumps_beside_owed_film(1000, 100), 20);
}

TEST(Turns, ACrowdThatIsAnsweredAtOnceIsGrantedOverSeveral) {
  constexpr int kCrowd = 3000;
  Region region(100, {.streams = from_streams(20'000), .synch_buffer = from_stream_seconds(2000)});
  const auto playing = [&] {
    return std::ranges::count_if(region.nodes[0].watchers,
                                 [](const auto& each) { return each.second.picture.has_value(); });
  };
  for (int viewer = 1; viewer <= kCrowd; ++viewer) region.press(0, viewer, Mode::kPlay, 100);
  region.run(Region::kTick);
  EXPECT_LT(playing(), kCrowd);
  region.run(1s);
  EXPECT_EQ(playing(), kCrowd);
  EXPECT_LT(region.nodes[0].policy.figures(region.now).longest_turn, 0.015);
}

}  // namespace
}  // namespace kvod::sharing::test
