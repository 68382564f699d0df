#include "base/io/lane_threads.h"

#include <thread>

#include "base/io/test_support.h"
#include "service/relay/relay.h"

namespace kvod::io {
namespace {

struct Idle final : wire::Endpoint {
  void receive(Time /*now*/, Address /*from*/, ByteView /*datagram*/) override {}
  void advance(Time /*now*/) override {}
  Time deadline() const override { return kNever; }
};

class LaneThreadsTest : public UdpTest {
 protected:
  // Each of three lanes sends the block's packet of its own number, ten times.
  void expect_all_heard(Listener& node, Address to, Listener& box) {
    Idle idle;
    LaneThreads lanes(loop, node.port, 3, Loop::kShortNap);
    const wire::BlockRef block = make_block(3 * wire::kMaxPayload);
    const std::thread::id head = std::this_thread::get_id();
    int answers = 0;
    for (wire::PacketIndex lane = 0; lane < 3; ++lane) {
      lanes.start(lane, idle);
      lanes.post(lane, [&, lane](Time) {
        EXPECT_NE(std::this_thread::get_id(), head);
        for (int i = 0; i < 10; ++i) lanes.network(lane).send(to, wire::Train{block, {}, {lane}});
        lanes.post_to_head([&](Time) { ++answers; });
      });
    }
    run_until([&] { return answers == 3 && box.heard.size() == 30; });
    for (const int lane : {0, 1, 2}) EXPECT_EQ(std::ranges::count(box.indexes(), lane), 10);
    EXPECT_EQ(box.last_from, node.port.address());
  }
};

TEST_F(LaneThreadsTest, EachSendsFromTheNodesAddressToABoxOrAGroup) {
  Udp node_udp(loop, {.sends_to_many = true});
  Listener node(node_udp);
  Listener box(udp);
  expect_all_heard(node, box.port.address(), box);
  Listener member(udp);
  member.port.join(group(node), node.port.address());
  expect_all_heard(node, group(node), member);
  EXPECT_EQ(node_udp.counters().datagrams_sent, 60);
}

TEST_F(LaneThreadsTest, TheirMulticastGoesByTheRelay) {
  Port relay_port(udp, kLoopback);
  relay::Relay relay(relay_port, Key{});
  relay_port.drive(relay);
  const UdpOptions relayed{
      .sends_to_many = true, .relays = {relay_port.address()}, .own_ip = kLoopback.ip};
  Udp sending(loop, relayed);
  Udp listening(loop, relayed);
  Listener node(sending);
  Listener member(listening);
  for (Listener* each : {&node, &member}) each->port.join(group(node), node.port.address());
  run_until([&] { return relay.memberships() == 2; });
  expect_all_heard(node, group(node), member);
  EXPECT_EQ(relay.counters().carried, 30);
}

}  // namespace
}  // namespace kvod::io
