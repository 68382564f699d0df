#include <gtest/gtest.h>

#include "base/core/directory.h"
#include "service/sharing/test_region.h"

namespace kvod::sharing::test {
namespace {

// An idle server of twelve in three sites, which hears one hub of four nodes.
class RoomOnAServer : public testing::Test, ServerEffects {
 protected:
  RoomOnAServer() {
    for (std::uint32_t id = 0; id < 12; ++id) {
      directory.servers[ServerId{id}] = {};
      directory.sites[ServerId{id}] = std::to_string(id % 3);
    }
  }

  // The streams that it keeps for a failure, once node N has told it `outlooks[N]`.
  double kept(const std::array<Outlook, 4>& outlooks) {
    const Time now{1h};
    Record transport;
    ServerPolicy server(
        {.streams = from_streams(900), .servers = 12, .domains = FailureDomains(directory)},
        transport, *this);
    for (std::uint32_t id = 0; id < outlooks.size(); ++id) {
      server.node_up(now, AccessId{id});
      server.receive(now, AccessId{id}, outlooks[id]);
    }
    server.advance(now);
    return to_streams(server.load().free - server.load().for_newcomers);
  }

  void place_nodes(const std::array<const char*, 4>& sites) {
    for (std::uint32_t id = 0; id < sites.size(); ++id) {
      directory.access_nodes[AccessId{id}].site = sites[id];
    }
  }

  static constexpr double kUsable = 870;
  // Half as many streams as it runs will come, and half as many again are needed to catch up.
  static constexpr double kForAThird = kUsable * 3 / 7;
  Directory directory;

 private:
  void send(AccessId /*node*/, const ToAccess& /*message*/) override {}
  const Title* held(TitleId /*title*/) const override { return nullptr; }
  std::vector<ServerId> other_holders(TitleId /*title*/) const override { return {}; }
};

TEST_F(RoomOnAServer, IsItsPartOfTheLargestSite) {
  EXPECT_NEAR(kept({}), kForAThird, 0.1);
  directory.sites[ServerId{1}] = directory.sites[ServerId{2}] = "0";
  EXPECT_NEAR(kept({}), kUsable * 3 / 5, 0.1);
  directory.site_room = false;
  EXPECT_NEAR(kept({}), kUsable / 12, 0.1);
}

TEST_F(RoomOnAServer, IsForOneMachineOnceMostNodesHaveLostTheSameSite) {
  const Outlook lost{.lost_site = ServerId{1}};
  EXPECT_NEAR(kept({lost, lost, lost}), kUsable / 8, 0.1);
  EXPECT_NEAR(kept({lost, lost, {.lost_site = ServerId{2}}}), kForAThird, 0.1);
  const Outlook stranger{.lost_site = ServerId{99}};
  EXPECT_NEAR(kept({stranger, stranger, stranger}), kForAThird, 0.1);
}

TEST_F(RoomOnAServer, CoversAllTheAccessNodesOfASiteOnTopOfItsServers) {
  const Outlook each{.exposure = from_streams(200)};
  EXPECT_NEAR(kept({each, each, each, each}), kForAThird, 0.1);
  place_nodes({"mill", "mill", "quay", "quay"});
  EXPECT_NEAR(kept({each, each, each, each}), 400, 0.1);
  place_nodes({"0", "1", "2", "quay"});
  EXPECT_NEAR(kept({each, each, each, each}), kForAThird + 1.5 * 200, 0.1);
}

}  // namespace
}  // namespace kvod::sharing::test
