#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/core/random.h"
#include "service/sharing/access/buffer_price.h"
#include "service/sharing/access_policy.h"
#include "service/sharing/server_policy.h"

namespace kvod::sharing {
namespace {

struct NoTransport : Streams {
  void pace(Seconds, StreamId, TitleId, Seconds, bool) override {}
  void ride(Seconds, StreamId, RiderId, Span) override {}
  void drop(Seconds, RiderId) override {}
  Seconds arrears(Seconds now) const override { return std::max(0.0, now - behind_since); }

  Seconds behind_since = kForever;
};

struct Sizes {
  int servers = 1;
  int nodes = 2;
  double server_streams = 100;
  double node_streams = 1000;
  Seconds synch_buffer = 2000;
  Seconds box_buffer = 4;
};

// Servers and access nodes that hold every film, joined by links with no delay.
class Region {
 public:
  explicit Region(Sizes sizes = {}) {
    for (int index = 0; index < sizes.servers; ++index) servers_.emplace_back(*this, index, sizes);
    for (int index = 0; index < sizes.nodes; ++index) nodes_.emplace_back(*this, index, sizes);
    for (Server& server : servers_) {
      for (Node& node : nodes_) {
        server.policy.node_up(now, node.id);
        node.policy.server_up(now, server.id);
      }
    }
  }

  void open(int viewer, Seconds position, int film = 1, Standing standing = Standing::kNewcomer,
            Seconds in_hand_until = 0) {
    const Title title{.id = TitleId(film), .timeline = {.frames = 25 * kLength}};
    node_of(viewer).open(
        now, ViewerId(viewer), title, standing,
        {.command = ++asked_[viewer], .position = position, .in_hand_until = in_hand_until});
    run(0);
  }
  void control(int viewer, Control control) {
    control.command = ++asked_[viewer];
    node_of(viewer).control(now, ViewerId(viewer), control);
    run(0);
  }
  void close(int viewer) {
    node_of(viewer).close(now, ViewerId(viewer));
    run(0);
  }
  void fail(ServerId id) {
    servers_[raw(id)].up = false;
    for (Node& node : nodes_) node.policy.server_down(now, id);
    run(0);
  }

  void run(Seconds duration) {
    for (const Seconds until = now + duration;;) {
      for (; !mail_.empty(); mail_.pop_front()) mail_.front()();
      Seconds next = kForever;
      for (const Server& server : servers_) next = std::min(next, server.policy.deadline());
      for (const Node& node : nodes_) next = std::min(next, node.policy.deadline());
      now = std::clamp(next, now, until);
      if (next > until) return;
      for (Server& server : servers_) server.policy.advance(now);
      for (Node& node : nodes_) node.policy.advance(now);
    }
  }

  NoTransport& transport_of(ServerId id) { return servers_[raw(id)].transport; }
  NoTransport& transport_of(AccessId id) { return nodes_[raw(id)].transport; }
  AccessPolicy& node_of(int viewer) { return nodes_[viewer % nodes_.size()].policy; }
  std::optional<ViewerView> view(int viewer) { return node_of(viewer).view(ViewerId(viewer), now); }
  bool granted(int viewer) { return granted_[viewer] == asked_[viewer]; }
  Seconds buffered(int viewer) { return node_of(viewer).figures(now).buffered; }
  std::size_t streams() const {
    std::size_t reserved = 0;
    for (const Server& server : servers_) reserved += server.up ? server.policy.load().reserved : 0;
    return reserved;
  }

  static constexpr FrameIndex kLength = 3000;
  Seconds now = 100;
  std::set<int> refused;
  Seconds hurried = 0;  // the most that any node has brought a server's stream forward at once

 private:
  struct Server : ServerEffects {
    Server(Region& all, int index, const Sizes& sizes)
        : region(all),
          id(ServerId(index)),
          policy({sizes.server_streams, sizes.servers}, transport, *this) {}
    void send(AccessId to, const ToAccess& message) override {
      if (!up) return;
      if (const auto* grant = std::get_if<Granted>(&message)) {
        Seconds& known =
            region.nodes_[raw(to)].phases.try_emplace(grant->feed, grant->phase).first->second;
        known = std::max(known, grant->phase);
      }
      region.mail_.emplace_back(
          [=, this] { region.nodes_[raw(to)].policy.receive(region.now, id, message); });
    }
    bool holds(TitleId) const override { return true; }
    std::size_t copies_of(TitleId) const override { return 3; }

    Region& region;
    ServerId id;
    bool up = true;
    NoTransport transport;
    ServerPolicy policy;
  };

  struct Node : AccessEffects {
    Node(Region& all, int index, const Sizes& sizes)
        : region(all),
          id(AccessId(index)),
          policy({sizes.node_streams, sizes.synch_buffer, sizes.box_buffer, sizes.nodes}, transport,
                 *this) {}
    void send(ServerId to, const ToServer& message) override {
      if (const auto* amend = std::get_if<Amend>(&message)) {
        Seconds& known = phases[amend->feed];
        if (amend->phase > known) region.hurried = std::max(region.hurried, amend->phase - known);
        known = std::max(known, amend->phase);
      }
      region.mail_.emplace_back(
          [=, this] { region.servers_[raw(to)].policy.receive(region.now, id, message); });
    }
    std::vector<ServerId> holders(TitleId) const override {
      std::vector<ServerId> ids;
      ids.reserve(region.servers_.size());
      for (const Server& server : region.servers_) ids.push_back(server.id);
      return ids;
    }
    void granted(Seconds, ViewerId viewer, std::uint32_t command) override {
      region.granted_[static_cast<int>(viewer)] = command;
    }
    void refused(Seconds, ViewerId viewer, std::string_view) override {
      region.refused.insert(static_cast<int>(viewer));
    }

    Region& region;
    AccessId id;
    std::map<FeedId, Seconds> phases;  // the greatest that each feed has had
    NoTransport transport;
    AccessPolicy policy;
  };

  std::deque<Server> servers_;
  std::deque<Node> nodes_;
  std::deque<std::function<void()>> mail_;
  std::map<int, std::uint32_t> asked_;
  std::map<int, std::uint32_t> granted_;
};

// Viewer 1 leads, and viewer 2, on another node, has merged 60 s behind.
void merge_pair(Region& region) {
  region.open(1, 660);
  region.open(2, 600);
  region.run(65);
}

TEST(Merge, PatchesTheOffsetAndThenRidesTheStreamAhead) {
  Region region;
  region.open(1, 660);
  region.open(2, 600);
  region.run(55);
  EXPECT_EQ(region.streams(), 2);
  EXPECT_TRUE(region.view(2)->merging);

  region.run(10);
  EXPECT_EQ(region.streams(), 1);
  EXPECT_EQ(region.view(2)->stream, region.view(1)->stream);
  EXPECT_NEAR(region.buffered(2), 60, 1);
  EXPECT_NEAR(region.buffered(1), 0, 0.1);
  const std::vector<Seconds> times = region.node_of(2).take_merge_times();
  ASSERT_EQ(times.size(), 1);
  EXPECT_NEAR(times.front(), 60, 1);
}

TEST(Merge, APatchIsCutShortByAStreamThatAppearsInsideIt) {
  Region region({.nodes = 3, .server_streams = 750});
  region.open(1, 800);
  region.open(2, 600);
  region.run(10);
  // Viewer 3 patches from 640 to 810, which is most of what viewer 2 still lacks.
  region.open(3, 640);
  region.run(35);
  EXPECT_EQ(region.streams(), 2);
  EXPECT_EQ(region.view(2)->stream, region.view(3)->stream);
  EXPECT_TRUE(region.view(2)->merging);

  region.run(170);
  EXPECT_EQ(region.streams(), 1);
  EXPECT_NEAR(region.buffered(2), 200, 1) << "its first merge lost nothing by the second";
}

TEST(Merge, AClaimMovesOnWithTheStreamThatItWasCatching) {
  Region region({.nodes = 3, .server_streams = 750});
  region.open(1, 700);
  region.open(2, 600);
  region.run(10);
  region.open(3, 730);
  region.run(25);
  EXPECT_EQ(region.view(1)->stream, region.view(3)->stream);
  EXPECT_EQ(region.streams(), 2) << "viewer 1's old stream is not kept for viewer 2's claim";
}

TEST(Merge, SendsTheTailOfTheOffsetOnToTheBox) {
  Region region({.box_buffer = 44});
  merge_pair(region);
  EXPECT_EQ(region.streams(), 1);
  EXPECT_NEAR(region.buffered(2), 60 + kLead - 42.74, 0.5);
}

TEST(Merge, IsNotTriedBeyondWhatTheBufferCanHold) {
  Region region({.synch_buffer = 40});
  merge_pair(region);
  EXPECT_EQ(region.streams(), 2);
  EXPECT_EQ(region.node_of(2).figures(region.now).merges_failed, 1);
}

TEST(Merge, BoxesAtAboutOnePointShareAVirtualStream) {
  Region region({.nodes = 1, .box_buffer = 44});
  region.open(1, 630);
  region.open(2, 600);
  region.run(40);
  EXPECT_EQ(region.view(2)->fellow_riders, 1);
  EXPECT_EQ(region.node_of(2).figures(region.now).reserved_streams, 1);
}

TEST(Merge, ACrowdDoesNotLeaveItsStreamForOneViewersAhead) {
  for (const auto& [crowd, streams] : {std::pair{3, 1U}, std::pair{20, 2U}}) {
    Region region({.nodes = 21, .box_buffer = 44});
    region.open(1, 600);
    region.run(2);
    for (int viewer = 2; viewer <= crowd; ++viewer) region.open(viewer, 600);
    region.run(5);
    ASSERT_EQ(region.streams(), 1);
    region.open(crowd + 1, 620);
    region.run(30);
    EXPECT_EQ(region.streams(), streams) << "a crowd of " << crowd;
  }
}

TEST(Merge, AFilmThatWouldSwampItsServersIsKeptWhole) {
  BufferPrice price(160);
  price.steer(0, 180'000, 183'000, 4000);
  const Film film{.length = 7200, .viewers = 400};
  price.note({.capacity = 7500});
  EXPECT_FALSE(price.keeps_whole(film));
  price.note({.capacity = 750});
  EXPECT_TRUE(price.keeps_whole(film));
}

TEST(Split, APauseKeepsWhatPassesAndResumesWithNoNewStream) {
  Region region;
  merge_pair(region);
  const ViewerView before = *region.view(2);
  region.control(2, {.mode = Mode::kPause, .position = before.position});
  region.run(30);
  region.control(2, {.position = before.position, .in_hand_until = before.sent_until});
  EXPECT_TRUE(region.granted(2));
  EXPECT_EQ(region.streams(), 1);
  EXPECT_NEAR(region.buffered(2), 90, 1);
}

TEST(Split, APauseLeavesASmallBufferRoomForTheLeadsOfStarts) {
  Region region({.nodes = 1, .synch_buffer = 20});
  region.open(1, 600);
  region.open(2, 600);
  region.control(2, {.mode = Mode::kPause, .position = 600});
  Seconds most = 0;
  for (int second = 0; second < 30; ++second, region.run(1)) {
    most = std::max(most, region.buffered(1));
  }
  EXPECT_NEAR(most, 20 - 4 * kLead, 1.5);
}

TEST(Split, ABoxThatSaysItIsFurtherOnDoesNotHurryTheStreamOfOthers) {
  Region region({.nodes = 1, .box_buffer = 10});
  for (const int viewer : {0, 1, 2}) region.open(viewer, 0);
  region.run(1);
  ASSERT_EQ(region.view(0)->fellow_riders, 2);
  const Seconds sent = region.view(0)->sent_until;
  region.node_of(1).correct(region.now, ViewerId(1), 4.5);
  region.run(0);
  EXPECT_EQ(region.view(0)->sent_until, sent);
}

TEST(Split, AStreamThatWaitsForItsBoxDoesNotFillTheBufferWithWhatOthersPullPast) {
  Region region({.nodes = 1, .synch_buffer = 15, .box_buffer = 44});
  region.open(1, 600);
  region.control(1, {.position = 600, .in_hand_until = 624, .kept = {636, 641}});
  region.open(2, 624);
  for (int second = 0; second < 30; ++second, region.run(1)) {
    ASSERT_LT(region.buffered(1), 15 - 4 * kLead) << "after " << second << " s";
  }
}

TEST(Split, ASkipBackPatchesOnlyWhatItSkipped) {
  Region region;
  merge_pair(region);
  region.control(2, {.position = region.view(2)->position - 20});
  EXPECT_EQ(region.streams(), 2);
  region.run(22);
  EXPECT_EQ(region.streams(), 1);
  EXPECT_NEAR(region.buffered(2), 80, 1);
}

TEST(Split, TheStreamWaitsForTheNextRiderWhenItsLeaderLeaves) {
  Region region;
  merge_pair(region);
  region.close(1);
  region.run(61);
  EXPECT_EQ(region.streams(), 1);
  EXPECT_NEAR(region.buffered(2), 0, 0.1);
  EXPECT_NEAR(region.view(2)->sent_until, region.view(2)->position + kLead, 0.1);
}

TEST(Split, ACrowdsScansShareAFewReservations) {
  constexpr int kCrowd = 200;
  Region region({.nodes = 1});
  for (int viewer = 1; viewer <= kCrowd; ++viewer) {
    region.open(viewer, region.now);
    region.run(0.1);
  }
  for (int viewer = 1; viewer <= kCrowd; ++viewer) {
    region.control(viewer, {.mode = Mode::kScan, .position = region.now});
    ASSERT_TRUE(region.granted(viewer));
  }
  EXPECT_LE(region.streams(), 10);
  for (int viewer = 1; viewer < kCrowd; ++viewer) region.close(viewer);
  EXPECT_TRUE(region.view(kCrowd)->server) << "the last scanner has inherited a reservation";
  EXPECT_EQ(region.streams(), 1);
}

TEST(Split, AStormOfRewindsNeedsNoServer) {
  Region region({.nodes = 1, .synch_buffer = 20000, .box_buffer = 44});
  for (int viewer = 1; viewer <= 200; ++viewer) {
    region.open(viewer, region.now);
    region.run(0.1);
  }
  region.run(700);
  Random random(1);
  for (int viewer = 1; viewer <= 120; ++viewer) {
    region.control(viewer, {.position = region.now - random.between(20, 580)});
    region.run(viewer == 60 ? 100 : 0.1);
    ASSERT_EQ(region.streams(), 1) << "viewer " << viewer;
  }
}

TEST(Admission, RefusesNewcomersButOnlyDelaysControls) {
  Region region({.nodes = 1, .server_streams = 10});
  constexpr int kCrowd = 10;
  region.open(1, 0);
  for (int viewer = 2; viewer <= kCrowd; ++viewer) {
    region.run(3);
    region.open(viewer, region.view(1)->position);
  }
  ASSERT_TRUE(region.refused.empty()) << "a crowd on one stream is let in";
  int last = 100;
  while (region.refused.empty()) {
    region.run(2);
    ++last;
    region.open(last, 0, last);
  }
  int waiter = 0;
  do {
    region.run(2);
    ++waiter;
    region.control(waiter, {.position = 300.0 * waiter + 150});
  } while (region.granted(waiter) && waiter < kCrowd - 1);
  ASSERT_GT(waiter, 2) << "the interaction pool was kept free";
  region.run(5);
  EXPECT_FALSE(region.granted(waiter));
  EXPECT_GE(region.view(waiter)->sent_until, region.view(waiter)->position + kLead - kLeadSlack);

  region.open(50, region.view(kCrowd)->position);
  EXPECT_TRUE(region.refused.contains(50)) << "it needs no stream, but a control is waiting";
  region.control(101, {.position = 1000});
  EXPECT_TRUE(region.granted(101)) << "a sole rider swaps its own stream";
  region.close(102);
  region.run(1);
  EXPECT_TRUE(region.granted(waiter));
  EXPECT_FALSE(region.refused.contains(waiter));
}

TEST(Admission, AStartWaitsWhileEitherSenderIsBehindButNotForEver) {
  Region region({.nodes = 1});
  region.open(1, 0);
  Seconds position = 0;
  for (NoTransport* transport :
       {&region.transport_of(ServerId{0}), &region.transport_of(AccessId{0})}) {
    transport->behind_since = region.now - 0.01;
    region.control(1, {.position = position += 500});
    region.run(7);
    EXPECT_FALSE(region.granted(1));
    region.run(2);
    EXPECT_TRUE(region.granted(1));
    transport->behind_since = kForever;
  }
}

TEST(Admission, StartsThatHaveWaitedDoNotAllGoAtOnceBeforeAnyLeadIsBooked) {
  constexpr int kViewers = 400;
  Region region({.nodes = 1, .server_streams = 10'000});
  for (int viewer = 1; viewer <= kViewers; ++viewer, region.run(0.01)) {
    region.open(viewer, 0, viewer);
  }
  region.transport_of(AccessId{0}).behind_since = region.now - 1;
  for (int viewer = 1; viewer <= kViewers; ++viewer) region.control(viewer, {.position = 900});
  region.transport_of(AccessId{0}).behind_since = kForever;
  const auto waiting = [&] { return region.node_of(1).figures(region.now).waiting_controls; };
  ASSERT_EQ(waiting(), kViewers);
  region.run(0.21);
  EXPECT_GT(waiting(), kViewers / 2);
  region.run(2);
  EXPECT_EQ(waiting(), 0);
}

TEST(Admission, AScanWaitsWhileItsNodeIsBehindButThePlayThatEndsItDoesNot) {
  Region region({.nodes = 1});
  region.open(1, 0);
  Seconds& behind_since = region.transport_of(AccessId{0}).behind_since;
  behind_since = region.now - 1;
  region.control(1, {.mode = Mode::kScan});
  EXPECT_FALSE(region.granted(1));
  behind_since = kForever;
  region.run(0.3);
  EXPECT_TRUE(region.granted(1));
  behind_since = region.now - 1;
  region.control(1, {.position = 500});
  EXPECT_TRUE(region.granted(1));
}

TEST(Admission, BoxesThatHaveBeenBlankForLongStartOneByOneWhateverIsOwed) {
  Region region({.nodes = 1, .server_streams = 1000});
  region.transport_of(AccessId{0}).behind_since = region.now - 0.5;
  for (const int viewer : {1, 2}) region.open(viewer, 0, viewer, Standing::kRebooted);
  region.run(2);
  region.transport_of(AccessId{0}).behind_since = region.now - 0.5;
  while (!region.granted(1)) region.run(0.1);
  EXPECT_NEAR(region.now, 103.2, 0.25);
  EXPECT_FALSE(region.granted(2));
  region.run(0.3);
  EXPECT_TRUE(region.granted(2));
}

TEST(Admission, ThePlayThatEndsAScanMayUseTheRoomKeptForAFailure) {
  Region region({.servers = 2, .nodes = 1, .server_streams = 20});
  constexpr int kViewers = 14;
  for (int viewer = 1; viewer <= kViewers; ++viewer) {
    region.open(viewer, region.now);
    region.run(3);
  }
  ASSERT_TRUE(region.refused.empty());
  region.fail(ServerId{1});
  for (const int viewer : {1, 2}) {
    region.control(viewer, {.mode = Mode::kScan, .position = region.now});
  }
  for (int viewer = 3; viewer <= kViewers; ++viewer) {
    region.control(viewer, {.position = 200.0 * viewer});
    region.run(1);
  }
  ASSERT_FALSE(region.granted(kViewers));
  for (const int viewer : {1, 2}) {
    region.control(viewer, {.position = 150.0 * viewer});
    region.run(1);
    EXPECT_TRUE(region.granted(viewer));
  }
}

TEST(Admission, AControlDoesNotShareTheDenialOfANewcomerAtTheSamePlace) {
  Region region({.nodes = 1});
  region.open(1, 2000);
  region.run(5);
  AccessPolicy& node = region.node_of(1);
  const Title title{.id = TitleId{1}, .timeline = {.frames = 25 * Region::kLength}};
  node.open(region.now, ViewerId{2}, title, Standing::kNewcomer, {.command = 1});
  node.control(region.now, ViewerId{1}, {.command = 2});
  node.receive(region.now, ServerId{0}, Denied{FeedId{2}, Denied::Reason::kFull});
  region.run(0);
  EXPECT_TRUE(region.refused.contains(2));
  EXPECT_FALSE(region.view(1)->waiting);
}

TEST(Failover, RidersOfALostServerShareAStreamOfAnother) {
  Region region({.servers = 2});
  merge_pair(region);
  const ServerId lost = *region.view(1)->server;
  region.fail(lost);
  for (const int viewer : {1, 2}) EXPECT_NE(region.view(viewer)->server.value_or(lost), lost);
  region.run(5);
  EXPECT_EQ(region.streams(), 1);
}

// Viewers 1 and 2 share a stream, and others take the remaining seven.
void fill_with_guests(Region& region) {
  for (int viewer = 1; viewer <= 9; ++viewer) {
    region.open(viewer, viewer <= 2 ? region.now : 0, viewer <= 2 ? 1 : viewer,
                Standing::kAdmitted);
    region.run(2);
  }
  ASSERT_EQ(region.node_of(1).figures(region.now).reserved_streams, 8);
}

TEST(Failover, AFreedStreamGoesToAViewerWhoHasNoneBeforeAFreshControl) {
  for (const Sizes sizes :
       {Sizes{.nodes = 1, .node_streams = 10}, Sizes{.nodes = 1, .server_streams = 10}}) {
    Region region(sizes);
    fill_with_guests(region);
    region.open(10, 0, 10, Standing::kRebooted);
    region.run(1.1);
    EXPECT_FALSE(region.granted(10));
    EXPECT_EQ(region.node_of(10).crowded_out(ViewerId{10}), sizes.node_streams == 10);
    region.close(9);
    region.control(2, {.position = 2000});
    region.run(1);
    EXPECT_TRUE(region.granted(10));
    EXPECT_FALSE(region.granted(2));
  }
}

TEST(Failover, AControlThatIsStuckAmongGuestsIsToldToAskElsewhere) {
  Region region({.nodes = 1, .node_streams = 10});
  fill_with_guests(region);
  region.control(2, {.position = 2000});
  region.run(1.5);
  EXPECT_FALSE(region.node_of(2).crowded_out(ViewerId{2}));
  region.run(1);
  EXPECT_TRUE(region.node_of(2).crowded_out(ViewerId{2}));
}

TEST(Failover, AGuestWithFilmInHandLendsItsStreamAndHasOneAgainInTime) {
  Region region({.nodes = 1, .node_streams = 10, .box_buffer = 44});
  for (int viewer = 1; viewer <= 7; ++viewer) region.open(viewer, 0, viewer, Standing::kAdmitted);
  region.open(8, 0, 8, Standing::kAdmitted, 30);
  ASSERT_TRUE(region.granted(8));
  region.open(9, 0, 9, Standing::kAdmitted, 2);
  region.run(1);
  EXPECT_TRUE(region.granted(9));
  EXPECT_TRUE(region.node_of(8).crowded_out(ViewerId{8}));

  region.run(20);
  region.close(1);
  region.run(10);
  EXPECT_FALSE(region.view(8)->waiting);
  EXPECT_NEAR(region.view(8)->position, 31, 0.01);
  EXPECT_NEAR(region.view(8)->sent_until, 31 + kLead, kLeadSlack);
}

TEST(Failover, AServerStreamThatStandsStillIsLentAndAskedForAgainInTime) {
  Region region({.nodes = 1, .server_streams = 10, .box_buffer = 44});
  for (int viewer = 1; viewer <= 7; ++viewer) region.open(viewer, 0, viewer, Standing::kAdmitted);
  region.open(8, 0, 8, Standing::kAdmitted, 30);
  ASSERT_EQ(region.streams(), 8);
  region.open(9, 0, 9, Standing::kAdmitted, 2);
  region.run(1);
  EXPECT_TRUE(region.granted(9));
  EXPECT_FALSE(region.view(8)->server);

  region.run(26);
  region.close(1);
  region.run(4);
  EXPECT_NEAR(region.view(8)->sent_until, 31 + kLead, kLeadSlack);
}

TEST(Failover, BoxesComeHomeToANodeThatNewcomersHaveFilledButNotIntoItsRoomForAFailure) {
  Region region({.node_streams = 44});  // 40 may be reserved, 20 with its peer up, 17 by newcomers
  int viewer = 0;
  const auto admitted = [&](Standing standing) {
    region.refused.clear();
    for (int count = 0;; ++count) {
      viewer += 2;
      region.open(viewer, 0, viewer, standing);
      region.run(1);
      if (!region.refused.empty()) return count;
    }
  };
  EXPECT_EQ(admitted(Standing::kNewcomer), 17);
  EXPECT_EQ(admitted(Standing::kHomecoming), 3);
}

class RandomControls : public testing::TestWithParam<int> {};

TEST_P(RandomControls, NeverCostALeadOrLeakAReservation) {
  constexpr int kViewers = 40;
  Random random(GetParam());
  const Sizes sizes{.servers = 3,
                    .nodes = 3,
                    .server_streams = random.between(15, 60) * (GetParam() < 20 ? 1 : 10),
                    .synch_buffer = random.between(20, 2000),
                    .box_buffer = random.between(4, 44)};
  Region region(sizes);
  for (int step = 0; step < 2000; ++step) {
    const int viewer = 1 + static_cast<int>(random.below(kViewers));
    const auto view = region.view(viewer);
    if (!view) {
      region.open(viewer, random.between(0, 600), 1 + static_cast<int>(random.below(3)));
    } else if (random.chance(0.05)) {
      region.close(viewer);
    } else {
      const Seconds to = std::clamp(view->position + random.between(-60, 60), 0.0, 2999.0);
      const Mode mode = random.chance(0.8)   ? Mode::kPlay
                        : random.chance(0.5) ? Mode::kPause
                                             : Mode::kScan;
      region.control(viewer, {.mode = mode, .position = mode == Mode::kPlay ? to : view->position});
    }
    region.run(random.exponential(1));
    for (int other = 1; other <= kViewers; ++other) {
      ASSERT_LE(region.buffered(other), sizes.synch_buffer);
      const auto playing = region.view(other);
      if (!playing || playing->mode != Mode::kPlay) continue;
      const Seconds due =
          std::min<Seconds>(playing->position + kLead - kLeadSlack, Region::kLength);
      ASSERT_GE(playing->sent_until, due - 0.01) << "viewer " << other << " at step " << step;
      const Seconds furthest =
          playing->sent_ahead.empty() ? playing->sent_until : playing->sent_ahead.until;
      ASSERT_LE(furthest, playing->position + sizes.box_buffer);
    }
  }
  EXPECT_LE(region.hurried, kLead + 1e-3);
  for (int viewer = 1; viewer <= kViewers; ++viewer) region.close(viewer);
  EXPECT_EQ(region.streams(), 0);
  for (const int viewer : {1, 2, 3}) {
    const AccessFigures figures = region.node_of(viewer).figures(region.now);
    EXPECT_EQ(figures.reserved_streams + figures.feeds + figures.waiting_controls, 0);
    EXPECT_NEAR(figures.buffered, 0, 1e-3);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomControls, testing::Range(0, 30));

}  // namespace
}  // namespace kvod::sharing
