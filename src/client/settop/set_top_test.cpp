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

}  // namespace
}  // namespace kvod::settop
