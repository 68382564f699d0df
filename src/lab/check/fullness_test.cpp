#include "lab/check/test_check.h"

namespace kvod::lab {
namespace {

using namespace history;
using testing::HasSubstr;
using Kind = Command::Kind;

// Nodes that all say that they have no room.
class Room : public Check {
 protected:
  void servers_send(double streams, int servers = 3) {
    recording.usage.clear();
    for (Seconds t = 0; t < 30; ++t) {
      for (const int index : {0, 1}) {
        recording.usage.push_back({.t = t, .node = {Role::kAccess, index}, .room = 0});
      }
      for (int index = 0; index < servers; ++index) {
        recording.usage.push_back({.t = t,
                                   .node = {Role::kServer, index},
                                   .streams = streams,
                                   .repair_streams = streams,
                                   .room = 0});
      }
    }
  }
};

TEST_F(Room, IsJudgedFromWhatWasSent) {
  viewer.open(0).play(1).command(Kind::kSeek, 500).play(4.4).effect().play(1).close();
  servers_send(340);
  EXPECT_EQ(broken(), "");
  servers_send(300);
  EXPECT_EQ(broken(), "refusal");
}

TEST_F(Room, OnlyAFullClusterExcusesAWaitOf20Seconds) {
  viewer.open(0).play(1).command(Kind::kSeek, 5000).play(22).effect().play(1).close();
  servers_send(400);
  EXPECT_EQ(broken(), "");
  servers_send(340);
  EXPECT_THAT(verdict().to_string(), HasSubstr("neither its hub nor its servers were full"));
}

TEST_F(Room, OnlyTheRateOfTheTitleThatWaitsMayFailToFit) {
  viewer.open(0).play(1).command(Kind::kSeek, 5000).play(22).effect().play(1).close();
  servers_send(340);
  facts->rates["another"] = 60;
  EXPECT_EQ(broken(), "refusal");
  facts->rates["film-1"] = 60;
  EXPECT_EQ(broken(), "");
}

TEST_F(Room, ACrowdThatSharesDoesNotFillItsHubForACommand) {
  facts->cluster.access_streams = 70;
  const auto broken_beside = [this](FrameIndex apart, bool pauses) {
    recording.viewers.clear();
    for (int each = 0; each < 80; ++each) {
      Story other(recording, each);
      other.open(each * apart).play(4);
      (pauses ? other.pause().wait(26) : other.play(26)).close();
    }
    Story(recording, 80)
        .open(0)
        .play(5)
        .command(Kind::kSeek, 5000)
        .play(22)
        .effect()
        .play(1)
        .close();
    servers_send(0);
    return broken();
  };
  for (const bool pauses : {false, true}) {
    EXPECT_EQ(broken_beside(500, pauses), "");
    EXPECT_EQ(broken_beside(0, pauses), "refusal");
  }
}

TEST_F(Room, ARefusalNeedsAClusterThatIsNotFarFromFull) {
  viewer.note(Open{"film-1", 0})
      .note(Refused{"the service is full"})
      .wait(5)
      .open(0)
      .play(4)
      .close();
  servers_send(340);
  EXPECT_EQ(broken(), "");
  servers_send(300);
  EXPECT_EQ(broken(), "refusal");

  servers_send(400);
  fail("server:0", 0.9, 1);
  EXPECT_EQ(broken(), "") << "the room that was kept for a failure was needed a moment later";
}

TEST_F(Room, ForASiteCountsOnlyIfThereAreThreeAndItIsToBeKept) {
  viewer.note(Open{"film-1", 0})
      .note(Refused{"the service is full"})
      .wait(5)
      .open(0)
      .play(4)
      .close();
  facts->holders["film-1"] = {0, 1, 2, 3, 4, 5};
  for (const auto& [sites, room, streams, expected] : {std::tuple{3, true, 340, ""},
                                                       {3, true, 300, "refusal"},
                                                       {3, false, 340, "refusal"},
                                                       {2, true, 340, "refusal"},
                                                       {0, true, 340, "refusal"}}) {
    facts->cluster.sites = sites;
    facts->cluster.site_room = room;
    servers_send(streams, 6);
    EXPECT_EQ(broken(), expected) << sites << " sites, " << streams << " streams";
  }
}

TEST_F(Room, ASynchBufferThatHoldsLessThanASecondForEachStreamIsFull) {
  viewer.note(Open{"film-1", 0})
      .note(Refused{"the service is full"})
      .wait(5)
      .open(0)
      .play(4)
      .close();
  servers_send(0);
  for (Usage& usage : recording.usage) usage.streams = usage.t < 10 ? 50 : 0;
  EXPECT_EQ(broken(), "refusal");
  facts->cluster.synch_buffer = 48;
  EXPECT_EQ(broken(), "");
  facts->cluster.synch_buffer = 55;
  EXPECT_EQ(broken(), "refusal");
}

// The links are idle, and every node of one role says that it lacks processor time.
class WantOfTime : public Room, public testing::WithParamInterface<Role> {
 protected:
  void nodes_use(double cores) {
    servers_send(0);
    for (Usage& usage : recording.usage) {
      usage.cores = facts->cores;
      usage.cpu_cores = usage.busiest_thread = cores;
      usage.lacks_time = usage.node.role == GetParam();
    }
  }

  void others_use(Role role, double cores) {
    for (Seconds t = 0; t < 30; ++t) {
      recording.usage.push_back({.t = t, .node = {role, 0}, .cpu_cores = cores});
    }
  }

  void refuse_a_newcomer(const Refused& refusal = {"the service is full"}) {
    viewer.note(Open{"film-1", 0}).note(refusal).wait(5).open(0).play(4).close();
  }

  // Only nodes of the role are so busy.
  void strain(double cores) {
    nodes_use(cores);
    for (Usage& usage : recording.usage) {
      if (!usage.lacks_time) usage.cpu_cores = usage.busiest_thread = 0.1;
    }
  }
};

TEST_P(WantOfTime, DoesNotMakeAServiceFullHoweverBusyItsThreadsAre) {
  refuse_a_newcomer();
  for (const double cores : {0.1, 0.36, 0.6, 1.0}) {
    nodes_use(cores);
    EXPECT_EQ(broken(), "refusal") << cores;
  }
}

TEST_P(WantOfTime, DoesNotMakeAnIdleServiceFullBesideBusyNeighbors) {
  refuse_a_newcomer();
  facts->cores = 12;
  for (const auto& [role, cores] : {std::pair(Role::kStore, 10.5), std::pair(Role::kBoxes, 11.5)}) {
    nodes_use(0.1);
    others_use(role, cores);
    EXPECT_EQ(broken(), "refusal") << cores;
  }
}

TEST_P(WantOfTime, MakesAServiceBusyOnlyIfTheCountsBearItOut) {
  refuse_a_newcomer({"the service is busy"});
  for (const double cores : {0.1, 0.36, 0.7}) {
    strain(cores);
    EXPECT_EQ(broken(), "refusal") << cores;
  }
  strain(0.75);
  EXPECT_EQ(broken(), GetParam() == Role::kServer ? "" : "refusal") << "five do the work of six";
  strain(0.9);
  EXPECT_EQ(broken(), "");
}

TEST_P(WantOfTime, DoesNotMakeAServiceBusyWhileOneNodeHasTime) {
  refuse_a_newcomer({"the service is busy"});
  strain(1);
  for (Usage& usage : recording.usage) {
    if (usage.node.index == 1) usage.cpu_cores = usage.busiest_thread = 0.1;
  }
  EXPECT_THAT(verdict().to_string(), HasSubstr("had time"));
}

TEST_P(WantOfTime, MakesServersBusyOnlyIfTheySaidSo) {
  refuse_a_newcomer({"the service is busy"});
  strain(1);
  for (Usage& usage : recording.usage) usage.lacks_time = usage.lacks_time && usage.t > 10;
  EXPECT_EQ(broken(), GetParam() == Role::kServer ? "refusal" : "");
}

TEST_P(WantOfTime, DoesNotMakeAnIdleServiceBusyBesideBusyNeighbors) {
  refuse_a_newcomer({"the service is busy"});
  facts->cores = 12;
  for (const auto& [role, cores] : {std::pair(Role::kStore, 10.5), std::pair(Role::kBoxes, 11.5)}) {
    nodes_use(0.1);
    others_use(role, cores);
    EXPECT_EQ(broken(), "refusal") << cores;
  }
}

TEST_P(WantOfTime, IsNotJudgedAtAnAccessNodesOwnDoor) {
  refuse_a_newcomer({.reason = "the service is busy", .at_door = true});
  nodes_use(0.1);
  EXPECT_EQ(broken(), "");
}

TEST_P(WantOfTime, ExcusesNoWaitOfAnAdmittedViewer) {
  viewer.open(0).play(1).command(Kind::kSeek, 5000).play(22).effect().play(1).close();
  nodes_use(0.6);
  EXPECT_THAT(verdict().to_string(), HasSubstr("neither its hub nor its servers were full"));
}

INSTANTIATE_TEST_SUITE_P(AtEvery, WantOfTime, testing::Values(Role::kServer, Role::kAccess));

}  // namespace
}  // namespace kvod::lab
