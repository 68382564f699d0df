#include "protocol/transport/send/receiver.h"

#include <gtest/gtest.h>

namespace kvod::transport {
namespace {

struct Unplugged final : wire::Network {
  void send(Address /*to*/, ByteView /*datagram*/) override {}
  void send(Address /*to*/, wire::Train /*train*/) override {}
  void join(Address /*group*/, Address /*source*/) override {}
  void leave(Address /*group*/) override {}
};

TEST(Receiver, OnTheCoreKeepsNothingOfAGroupThatItHasLeft) {
  const Hop core{Hop::Kind::kCore, from_streams(750), 6000};
  Unplugged network;
  LaneSet lanes(core, network, nullptr);
  Receiver node(core, lanes, 1, {}, 0);
  Receiver::Group group{.load = std::make_shared<GroupLoad>()};
  node.join(Time{}, group);
  node.leave(Time{}, group);
  EXPECT_EQ(group.load.use_count(), 1);
}

TEST(LossRecord, APathThatTurnsLossyAfterWeeksSoonHasRepairLeased) {
  constexpr double kInASecond = 50'000;  // packets, of a hundred streams
  LossRecord losses;
  losses.add_film(kInASecond * 86'400 * 21);
  for (int second = 0; second < 60; ++second) {
    losses.add_film(kInASecond);
    losses.asked += 0.01 * kInASecond;
  }
  EXPECT_NEAR(losses.repair_share(), 0.01, 0.001);
}

}  // namespace
}  // namespace kvod::transport
