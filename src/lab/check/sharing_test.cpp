#include "lab/check/test_check.h"

namespace kvod::lab {
namespace {

using namespace history;

class Sharing : public Check {
 protected:
  // Thirty viewers on one node, so many frames apart.
  void seat(FrameIndex apart) {
    recording.viewers.clear();
    for (int each = 0; each < 30; ++each) {
      Story(recording, each).open(each * apart).play(80).close();
    }
  }
  std::string broken_by(NodeName node, double streams, int until = 80) {
    recording.usage.clear();
    for (int second = 0; second < until; ++second) {
      recording.usage.push_back({1.0 * second, node, streams});
    }
    return broken();
  }
};

TEST_F(Sharing, CatchesViewersWhoSitTogetherAndStayApartAtEitherHop) {
  for (const Role role : {Role::kServer, Role::kAccess}) {
    seat(1);
    EXPECT_EQ(broken_by({role, 0}, 2), "");
    EXPECT_EQ(broken_by({role, 0}, 10), "sharing");
    EXPECT_EQ(broken_by({role, 0}, 30, 35), "") << "they merged in the end";
    seat(250);
    EXPECT_EQ(broken_by({role, 0}, 30), "");
  }
}

TEST_F(Sharing, AllowsEachViewerItsTitlesRate) {
  seat(250);
  const std::string title = std::get<Open>(recording.viewers.begin()->second[0].event).title;
  for (const Role role : {Role::kServer, Role::kAccess}) {
    facts->rates[title] = 0.25;
    EXPECT_EQ(broken_by({role, 0}, 7.5), "");
    EXPECT_EQ(broken_by({role, 0}, 30), "sharing");
    facts->rates[title] = 2;
    EXPECT_EQ(broken_by({role, 0}, 60), "");
  }
}

TEST_F(Sharing, LeavesOutFilmForKeepingOnlyAsFarAsNodesHaveKeptIt) {
  seat(1);
  ASSERT_EQ(broken_by({Role::kServer, 0}, 30), "sharing");
  for (Usage& usage : recording.usage) usage.filling = 28;
  EXPECT_EQ(broken(), "sharing");
  facts->cluster.synch_buffer = 5000;
  for (Seconds t = 0; t < 80; ++t) {
    recording.usage.push_back({.t = t, .node = {Role::kAccess, 0}, .buffer = 28 * (t + 1)});
  }
  EXPECT_EQ(broken(), "");
  for (Usage& usage : recording.usage) usage.filling *= 2;
  EXPECT_EQ(broken(), "") << "no more is held against them than they sent";
}

TEST_F(Sharing, IsNotAskedOfBoxesThatHearNoMulticast) {
  seat(1);
  for (auto& [number, lines] : recording.viewers) std::get<Open>(lines[0].event).multicast = false;
  EXPECT_EQ(broken_by({Role::kAccess, 0}, 30), "");
  EXPECT_EQ(broken_by({Role::kServer, 0}, 30), "sharing");
}

}  // namespace
}  // namespace kvod::lab
