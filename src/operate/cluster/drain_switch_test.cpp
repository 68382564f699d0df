#include "operate/cluster/drain_switch.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace kvod::cluster {
namespace {

std::string proof_for(const DrainSwitch& node, const auth::Keys& keys, std::string_view path) {
  return DrainSwitch::prove(auth::admin_secret(keys),
                            node.status(false)["challenge"].get<std::string>(), path);
}

TEST(DrainSwitch, ObeysAnOrderOnceAndOnlyAtTheNodeAndPathThatItWasMadeFor) {
  const auth::Keys keys = auth::Keys::from_seed(1);
  DrainSwitch node;
  const std::string proof = proof_for(node, keys, "/drain");
  EXPECT_FALSE(DrainSwitch().obey(keys, "/drain", proof));
  EXPECT_FALSE(node.obey(keys, "/stop", proof));
  for (const std::string& bad : {std::string(), std::string("!"), proof.substr(1),
                                 proof_for(node, auth::Keys::from_seed(2), "/drain")}) {
    EXPECT_FALSE(node.obey(keys, "/drain", bad));
  }
  EXPECT_FALSE(node.status(false)["drained"]);

  EXPECT_TRUE(node.obey(keys, "/drain", proof));
  EXPECT_FALSE(node.status(true)["drained"]);
  EXPECT_TRUE(node.status(false)["drained"]);
  EXPECT_TRUE(node.obey(keys, "/undrain", proof_for(node, keys, "/undrain")));
  EXPECT_FALSE(node.obey(keys, "/drain", proof));
  EXPECT_FALSE(node.is_draining());
}

TEST(DrainSwitch, ObeysWhileTheKeyIsChangedAndNeverComesBackFromAStop) {
  const auth::Keys old_keys = auth::Keys::from_seed(1);
  auth::Keys new_keys = old_keys;
  auth::rotate(new_keys.cluster);
  DrainSwitch node;
  EXPECT_TRUE(node.obey(old_keys, "/stop", proof_for(node, new_keys, "/stop")));
  EXPECT_TRUE(node.obey(new_keys, "/undrain", proof_for(node, old_keys, "/undrain")));
  EXPECT_EQ(node.state(), DrainSwitch::State::kStopping);
}

}  // namespace
}  // namespace kvod::cluster
