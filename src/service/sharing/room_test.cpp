// The room of viewers who may come back, in a hub, in a service group and on the servers.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "service/sharing/test_region.h"

namespace kvod::sharing::test {
namespace {

enum class Pool : std::uint8_t { kHub, kServiceGroup, kServers };

std::string name_of_pool(const testing::TestParamInfo<Pool>& info) {
  return std::array{"Hub", "ServiceGroup", "Servers"}.at(raw(info.param));
}

// Only the pool under test is small. Viewers are too far apart to share, and newcomers ask all the
// time.
class RoomIn : public testing::TestWithParam<Pool> {
 protected:
  struct Seated {
    int node;
    int viewer;
  };

  RoomIn() { region.service_group = GetParam() == Pool::kServiceGroup ? &street : nullptr; }

  AccessLimits limits_of(int node) const {
    AccessLimits limits{.streams = from_streams(GetParam() == Pool::kHub ? 20 : 200),
                        .synch_buffer = from_stream_seconds(60),
                        .access_nodes = 3,
                        .id = AccessId(node)};
    if (is_paired && node < 2) limits.peers = {AccessId(1 - node)};
    return limits;
  }

  // Fills the pool through the nodes of the first hub. The third node is a hub of its own.
  void fill_hub_of(int nodes) {
    is_paired = nodes == 2;
    for (int node = 0; node < 3; ++node) {
      region.nodes[node].policy.set_limits(region.now, limits_of(node));
    }
    region.run(2s);
    for (int turn = 0; turn < 40; ++turn) offer(turn % nodes);
    newcomers_let_in(rival_of(0), 10s);
    ASSERT_GE(seated_at(0).size(), 5);
    ASSERT_LT(seated.size(), 22);
  }

  bool opens(int node, int viewer, int place, Standing standing) {
    const Seconds elapsed = to_seconds(region.now - began);
    region.nodes[node].watchers.erase(ViewerId(viewer));
    region.press(node, viewer, Mode::kPlay, elapsed + 22.0 * place, 4, standing);
    region.run(300ms);
    const Region::Watcher& watcher = region.nodes[node].watchers.at(ViewerId(viewer));
    for (int waits = 0; waits < 20 && !watcher.picture && !watcher.refused; ++waits) {
      region.run(200ms);
    }
    return watcher.picture.has_value();
  }

  bool offer(int node) {
    const int viewer = 1 + static_cast<int>(seated.size());
    if (!opens(node, viewer, viewer % 23, Standing::kNewcomer)) return false;
    seated.push_back({node, viewer});
    return true;
  }

  int newcomers_let_in(int node, Duration duration) {
    int let_in = 0;
    for (const Time until = region.now + duration; region.now < until;) let_in += offer(node);
    return let_in;
  }

  std::vector<int> seated_at(int node) const {
    std::vector<int> viewers;
    for (const Seated& one : seated) {
      if (one.node == node) viewers.push_back(one.viewer);
    }
    return viewers;
  }

  void fall_silent(int node, const std::vector<int>& viewers) {
    for (const int viewer : viewers) {
      region.nodes[node].policy.expect_back(region.now, ViewerId(viewer));
      region.nodes[node].policy.close(region.now, ViewerId(viewer));
    }
  }

  void restart(int node) {
    AccessLimits limits = limits_of(node);
    limits.restarted = true;
    region.restart(node, limits);
  }

  void come_back(int node, const std::vector<int>& viewers) {
    for (const int viewer : viewers) {
      EXPECT_TRUE(opens(node, viewer, viewer, Standing::kRebooted)) << viewer;
    }
  }

  void fail_over(int home, const std::vector<int>& viewers) {
    region.home = AccessId(home);
    for (const int viewer : viewers) {
      region.press(1 - home, viewer, Mode::kPlay, to_seconds(region.now - began) + 22.0 * viewer, 4,
                   Standing::kAdmitted);
    }
    region.run(1s);
    region.home.reset();
  }

  void quit(int node, const std::vector<int>& viewers) {
    for (const int viewer : viewers) region.nodes[node].policy.close(region.now, ViewerId(viewer));
    region.run(3s);
  }

  // Where a newcomer would take the room: the servers' is open to every hub.
  static int rival_of(int node) { return GetParam() == Pool::kServers ? 2 : node; }

  // Newcomers may take a pool for controls: a node that is down keeps none, and one that has just
  // restarted lends its own. Here that is under two streams, and the absent have five or more.
  static constexpr int kPoolOfANode = 2;

  const ServiceGroup street{.streams = from_streams(18)};
  bool is_paired = false;
  Region region{GetParam() == Pool::kServers ? 24.0 : 1000.0, limits_of(0)};
  const Time began = region.now;
  std::vector<Seated> seated;
};

TEST_P(RoomIn, IsKeptForThreeMinutesForTheSilentBoxesOfAPair) {
  fill_hub_of(2);
  fall_silent(0, seated_at(0));
  EXPECT_LE(newcomers_let_in(rival_of(1), 170s), kPoolOfANode);
  EXPECT_GE(newcomers_let_in(rival_of(1), 25s), 4);
}

TEST_P(RoomIn, IsKeptForThreeMinutesForTheSilentBoxesOfALoneNode) {
  fill_hub_of(1);
  fall_silent(0, seated_at(0));
  EXPECT_LE(newcomers_let_in(rival_of(0), 170s), kPoolOfANode);
  EXPECT_GE(newcomers_let_in(rival_of(0), 25s), 4);
}

TEST_P(RoomIn, IsKeptForThreeMinutesForBoxesThatWentDarkWithTheirNode) {
  fill_hub_of(2);
  region.kill(0);
  EXPECT_LE(newcomers_let_in(rival_of(1), 170s), kPoolOfANode);
  EXPECT_GE(newcomers_let_in(rival_of(1), 25s), 4);
}

TEST_P(RoomIn, IsKeptThoughTheirNodeIsBackBeforeThemAndHasForgottenThem) {
  for (const Duration down : {Duration(0s), Duration(10s)}) {
    if (seated.empty()) fill_hub_of(2);
    const std::vector<int> dark = seated_at(0);
    region.kill(0);
    region.run(down);
    restart(0);
    EXPECT_LE(newcomers_let_in(rival_of(0), 20s), kPoolOfANode);
    come_back(0, dark);
    region.run(3s);
  }
}

TEST_P(RoomIn, IsKeptForSilentBoxesThoughTheirNodeThenFailsAndItsOtherBoxesMove) {
  fill_hub_of(2);
  const std::vector<int> all = seated_at(0);
  const auto half = all.begin() + std::ssize(all) / 2;
  fall_silent(0, {half, all.end()});
  region.run(5s);
  region.kill(0);
  fail_over(0, {all.begin(), half});
  EXPECT_LE(newcomers_let_in(rival_of(1), 30s), kPoolOfANode);
}

TEST_P(RoomIn, IsNotKeptForBoxesThatHadLeftTheirNodeWithoutAWordBeforeItFailed) {
  fill_hub_of(2);
  const std::vector<int> guests = seated_at(0);
  fall_silent(0, guests);
  fail_over(0, guests);
  region.run(5s);
  region.kill(0);
  region.run(5s);
  quit(1, guests);
  EXPECT_GE(newcomers_let_in(rival_of(1), 20s), std::ssize(guests) - 2);
}

TEST_P(RoomIn, ExpectedToFailIsNotKeptForBoxesThatLeftANodeWhichFailedBeforeItMissedThem) {
  fill_hub_of(2);
  const std::vector<int> guests = seated_at(0);
  fail_over(0, guests);
  region.kill(0);
  region.run(5s);
  quit(1, guests);
  const int let_in = newcomers_let_in(rival_of(1), 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(let_in, std::ssize(guests) - 2), "let_in");
}

TEST_P(RoomIn, ExpectedToFailIsKeptForBoxesThatWentDarkWithTheirNodeThoughOtherBoxesThenMove) {
  fill_hub_of(2);
  restart(0);
  region.run(5s);
  fail_over(1, seated_at(1));
  quit(1, seated_at(1));
  const int let_in = newcomers_let_in(rival_of(0), 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(let_in, kPoolOfANode), "let_in");
}

TEST_P(RoomIn, ExpectedToFailIsKeptForBoxesThatWentDarkWithALoneNodeThatIsBackFirst) {
  fill_hub_of(1);
  restart(0);
  const int let_in = newcomers_let_in(rival_of(0), 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(let_in, kPoolOfANode), "let_in");
}

TEST_P(RoomIn, ExpectedToFailIsKeptForBoxesThatWentDarkWithAWholeHubThatIsBackFirst) {
  fill_hub_of(2);
  restart(0);
  restart(1);
  const int let_in = newcomers_let_in(rival_of(0), 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(let_in, kPoolOfANode), "let_in");
}

TEST_P(RoomIn, IsNotKeptForThoseWhoHaveComeBackAndThenQuit) {
  fill_hub_of(2);
  const std::vector<int> dark = seated_at(0);
  region.kill(0);
  region.run(20s);
  come_back(1, dark);
  quit(1, dark);
  EXPECT_GE(newcomers_let_in(rival_of(1), 20s), std::ssize(dark) - 2);
}

TEST_P(RoomIn, IsKeptForGuestsWhoFallSilentWhileTheirHomeIsDown) {
  fill_hub_of(2);
  const std::vector<int> guests = seated_at(0);
  region.kill(0);
  region.home = AccessId{0};
  come_back(1, guests);
  region.home.reset();
  region.run(5s);
  fall_silent(1, guests);
  EXPECT_LE(newcomers_let_in(rival_of(1), 30s), kPoolOfANode);
}

TEST_P(RoomIn, ThatIsKeptForAScreenIsItsOwnAsANewcomer) {
  fill_hub_of(2);
  fall_silent(0, {1});
  newcomers_let_in(rival_of(0), 10s);
  EXPECT_TRUE(opens(0, 1, 1, Standing::kNewcomer));
}

INSTANTIATE_TEST_SUITE_P(Pools, RoomIn,
                         testing::Values(Pool::kHub, Pool::kServiceGroup, Pool::kServers),
                         name_of_pool);

class RoomOn : public RoomIn {};

TEST_P(RoomOn, IsKeptForThreeMinutesForAHubThatIsLostWhole) {
  fill_hub_of(2);
  region.kill(0);
  region.run(1s);
  region.kill(1);
  EXPECT_LE(newcomers_let_in(2, 170s), kPoolOfANode);
  EXPECT_GE(newcomers_let_in(2, 25s), 4);
}

INSTANTIATE_TEST_SUITE_P(Pools, RoomOn, testing::Values(Pool::kServers), name_of_pool);

TEST(Shortage, OfAServersTimeIsCalledBusyAndOfItsLinkFull) {
  Region region(6, {.streams = from_streams(200), .synch_buffer = from_stream_seconds(60)});
  int viewer = 0;
  const auto answer = [&] {
    ++viewer;
    region.press(0, viewer, Mode::kPlay, 80.0 * viewer, 4);
    region.run(4s);
    return region.nodes[0].watchers.at(ViewerId(viewer)).reason;
  };
  region.server.set_limits(region.now, {.streams = from_streams(6), .admits_newcomers = false});
  EXPECT_EQ(answer(), "the service is busy");
  region.server.set_limits(region.now, {.streams = from_streams(6)});
  region.run(2s);
  EXPECT_EQ(answer(), "");
  for (int more = 0; more < 6; ++more) answer();
  EXPECT_EQ(answer(), "the service is full");
}

}  // namespace
}  // namespace kvod::sharing::test
