#include "protocol/transport/send/receiver.h"

#include <gtest/gtest.h>

namespace kvod::transport {
namespace {

TEST(Receiver, OnTheCoreKeepsNothingOfAGroupThatItHasLeft) {
  const Hop core{Hop::Kind::kCore, 750, 6000};
  Receiver node(core, 1, {}, 0);
  const auto group = std::make_shared<GroupLoad>();
  node.join(group);
  node.leave(Time{}, *group);
  EXPECT_EQ(group.use_count(), 1);
}

}  // namespace
}  // namespace kvod::transport
