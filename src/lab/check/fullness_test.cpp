#include "lab/check/test_check.h"

namespace kvod::lab {
namespace {

using namespace history;
using testing::HasSubstr;
using Kind = Command::Kind;

// Nodes that all say that they have no room.
class Room : public Check {
 protected:
  void servers_send(double streams) {
    recording.usage.clear();
    for (Seconds t = 0; t < 30; ++t) {
      for (const int index : {0, 1}) {
        recording.usage.push_back({.t = t, .node = {Role::kAccess, index}, .room = 0});
      }
      for (const int index : {0, 1, 2}) {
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

// A newcomer is refused, though the links are idle.
class Processors : public Room {
 protected:
  Processors() {
    viewer.note(Open{"film-1", 0})
        .note(Refused{"the service is full"})
        .wait(5)
        .open(0)
        .play(4)
        .close();
  }

  // The first `shut` of the three say that they lack time.
  void servers_use(double cores, int shut) {
    servers_send(0);
    for (Usage& usage : recording.usage) {
      usage.cores = facts->cores;
      if (usage.node.role != Role::kServer) continue;
      usage.cpu_cores = usage.busiest_thread = cores;
      usage.lacks_time = usage.node.index < shut;
    }
  }

  void access_nodes_use(double cores, int threads = 1) {
    for (Usage& usage : recording.usage) {
      if (usage.node.role != Role::kAccess) continue;
      usage.cpu_cores = cores;
      usage.busiest_thread = cores / threads;
    }
  }

  void confine(Role role, std::size_t cores) {
    for (Usage& usage : recording.usage) {
      if (usage.node.role == role) usage.cores = cores;
    }
  }

  void shut_access_nodes() {
    for (Usage& usage : recording.usage) usage.lacks_time = usage.node.role == Role::kAccess;
  }

  void others_use(Role role, double cores, Seconds from = 0) {
    for (Seconds t = from; t < 30; ++t) {
      recording.usage.push_back({.t = t, .node = {role, 0}, .cpu_cores = cores});
    }
  }
};

TEST_F(Processors, ExcuseARefusalOnlyIfTheKernelsCountsBearOutTheServersWord) {
  servers_use(0.6, 3);
  EXPECT_EQ(broken(), "");
  servers_use(0.3, 3);
  EXPECT_EQ(broken(), "refusal");
  servers_use(0.6, 0);
  EXPECT_EQ(broken(), "refusal");
  servers_use(0.6, 1);
  EXPECT_EQ(broken(), "refusal") << "another holder had time";
}

TEST_F(Processors, ThatAllProcessesShareMayBeFilledByOtherNodes) {
  facts->cores = 12;
  const auto broken_beside = [this](double cores, int shut, Seconds from = 0) {
    servers_use(0.1, shut);
    others_use(Role::kStore, cores, from);
    return broken();
  };
  EXPECT_EQ(broken_beside(10.5, 3), "");
  EXPECT_EQ(broken_beside(7, 3), "refusal");
  EXPECT_EQ(broken_beside(10.5, 0), "refusal");
  EXPECT_EQ(broken_beside(10.5, 3, 10), "refusal") << "they were full only later";
  facts->cores = 0;
  EXPECT_EQ(broken_beside(10.5, 3), "refusal") << "the store had machines of its own";
}

TEST_F(Processors, ThatBoxesFillExcuseNoIdleService) {
  facts->cores = 12;
  const auto broken_beside = [this](double boxes, double access_node) {
    servers_use(0.1, 3);
    access_nodes_use(access_node);
    others_use(Role::kBoxes, boxes);
    return broken();
  };
  EXPECT_EQ(broken_beside(10.5, 0), "refusal") << "the servers left four fifths of the rest idle";
  EXPECT_EQ(broken_beside(3.5, 3.3), "") << "the nodes filled most of what the boxes left";
  EXPECT_EQ(broken_beside(3.5, 2.5), "refusal");
}

TEST_F(Processors, ThatAServerMayNotRunOnDoNotExcuseIt) {
  facts->cores = 12;
  servers_use(0.1, 3);
  access_nodes_use(5);
  EXPECT_EQ(broken(), "");
  confine(Role::kServer, 4);
  EXPECT_EQ(broken(), "refusal");
}

TEST_F(Processors, AreJudgedByTheBusiestThreadUnlessAllFillTheirCores) {
  const auto broken_with = [this](double cores, int threads, std::size_t allowed) {
    servers_use(0.1, 0);
    access_nodes_use(cores, threads);
    confine(Role::kAccess, allowed);
    shut_access_nodes();
    return broken();
  };
  EXPECT_EQ(broken_with(0.4, 4, 8), "refusal") << "no thread worked for over a tenth of the time";
  EXPECT_EQ(broken_with(1.2, 4, 8), "refusal");
  EXPECT_EQ(broken_with(1.6, 4, 8), "") << "a peer's failure would double each thread's work";
  EXPECT_EQ(broken_with(0.4, 4, 1), "");
}

TEST_F(Processors, OfAnAccessNodeAreJudgedAlike) {
  const auto broken_with = [this](double cores, bool shut) {
    servers_use(0.1, 0);
    access_nodes_use(cores);
    if (shut) shut_access_nodes();
    return broken();
  };
  EXPECT_EQ(broken_with(0.7, true), "");
  EXPECT_EQ(broken_with(0.3, true), "refusal");
  EXPECT_EQ(broken_with(0.7, false), "refusal");
}

TEST_F(Processors, ExcuseNoWaitOfAnAdmittedViewer) {
  Story(recording, 99).open(0).play(1).command(Kind::kSeek, 5000).play(22).effect().play(1).close();
  servers_use(0.6, 3);
  EXPECT_THAT(verdict().to_string(), HasSubstr("neither its hub nor its servers were full"));
}

}  // namespace
}  // namespace kvod::lab
