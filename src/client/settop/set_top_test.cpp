#include "client/settop/set_top.h"

#include <gtest/gtest.h>

namespace kvod::settop {
namespace {

TEST(SetTop, JoinsGroupsOnThePlantsInterfaceOnlyOnAGatewaysMachine) {
  cluster::Cluster cluster;
  cluster.plant.interface = "lo";
  EXPECT_EQ(udp_options(cluster).join_interface, "");
  cluster.nodes.push_back({{cluster::Role::kGateway, 0}, {0x7F000001, 7554}});
  EXPECT_EQ(udp_options(cluster).join_interface, "lo");
}

TEST(SetTop, AsksOnlyTheHubThatIsNamedAndOtherwiseEveryHub) {
  cluster::Cluster cluster;
  const Address east{0x0A000001, 7420};
  const Address west{0x0A000002, 7420};
  cluster.nodes.push_back({.name = {cluster::Role::kAccess, 0}, .address = east, .hub = "east"});
  cluster.nodes.push_back({.name = {cluster::Role::kAccess, 1}, .address = west, .hub = "west"});
  for (std::uint64_t number = 0; number < 12; ++number) {
    const auth::Token token{.claim = {SubscriberId{number}}};
    EXPECT_EQ(access_nodes(cluster, {.token = token, .hub = "east"}), std::vector{east});
    EXPECT_EQ(access_nodes(cluster, {.token = token, .home = 1}), std::vector{west});
    EXPECT_EQ(access_nodes(cluster, {.token = token}).size(), 2);
  }
}

}  // namespace
}  // namespace kvod::settop
