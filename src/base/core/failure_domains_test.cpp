#include "base/core/failure_domains.h"

#include <gmock/gmock.h>

#include "base/core/directory.h"

namespace kvod {
namespace {

Directory servers_in_sites(std::uint32_t servers, std::uint32_t sites) {
  Directory directory;
  for (std::uint32_t id = 0; id < servers; ++id) {
    directory.servers[ServerId{id}] = {};
    if (sites > 0) directory.sites[ServerId{id}] = std::to_string(id % sites);
  }
  return directory;
}

TEST(FailureDomains, OfServersAreSitesOnlyIfThereAreThreeAndRoomIsKeptForThem) {
  Directory directory = servers_in_sites(7, 3);
  const FailureDomains domains(directory);
  EXPECT_EQ(domains.most_servers(), 3);
  EXPECT_THAT(domains.servers_in(domains.of(ServerId{4})),
              testing::ElementsAre(ServerId{1}, ServerId{4}));

  EXPECT_EQ(FailureDomains(servers_in_sites(7, 2)), FailureDomains());
  directory.site_room = false;
  EXPECT_EQ(FailureDomains(directory), FailureDomains());
}

TEST(FailureDomains, LeaveOutASiteWhoseServersHaveAllGone) {
  Directory directory = servers_in_sites(6, 3);
  directory.servers.erase(ServerId{0});
  directory.servers.erase(ServerId{3});
  EXPECT_EQ(FailureDomains(directory), FailureDomains());
}

TEST(FailureDomains, OfAccessNodesAreSitesOnlyInAHubThatIsInSeveral) {
  Directory directory = servers_in_sites(3, 3);
  std::uint32_t id = 0;
  for (const auto& [hub, site] :
       {std::pair{"a", "0"}, {"a", "0"}, {"a", "mill"}, {"b", "0"}, {"b", "0"}}) {
    directory.access_nodes[AccessId{id++}] = {.hub = hub, .site = site};
  }
  const FailureDomains domains(directory);
  EXPECT_EQ(domains.of(AccessId{0}), domains.of(AccessId{1}));
  EXPECT_EQ(domains.of(AccessId{0}), domains.of(ServerId{0}));
  EXPECT_NE(domains.of(AccessId{0}), domains.of(AccessId{2}));
  EXPECT_NE(domains.of(AccessId{3}), domains.of(AccessId{4}));
  EXPECT_NE(domains.of(AccessId{3}), domains.of(ServerId{3}));
}

TEST(FailureDomains, AskForTheFewestCopiesThatLeaveEnough) {
  for (const std::uint32_t sites : {0, 3, 4, 6}) {
    const Directory directory = servers_in_sites(24, sites);
    const FailureDomains domains(directory);
    const auto left_of = [&](std::size_t copies) {
      std::map<DomainId, std::size_t> held;
      std::size_t most = 0;
      for (const ServerId server : directory.rank_servers(TitleId{1}, copies)) {
        most = std::max(most, ++held[domains.of(server)]);
      }
      return copies - most;
    };
    for (std::size_t left = 1; left <= 16; ++left) {
      EXPECT_GE(left_of(domains.copies_to_leave(left)), left) << sites;
      EXPECT_LT(left_of(domains.copies_to_leave(left) - 1), left) << sites;
    }
  }
}

}  // namespace
}  // namespace kvod
