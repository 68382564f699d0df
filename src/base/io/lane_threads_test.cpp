#include "base/io/lane_threads.h"

#include <thread>

#include "base/core/random.h"
#include "base/io/block_pool.h"
#include "base/io/test_support.h"
#include "protocol/wire/steering.h"
#include "service/relay/relay.h"

namespace kvod::io {
namespace {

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

TEST_F(LaneThreadsTest, ALongTrainOfThePoolGoesUncopied) {
  const BlockPool pool(1 << 20, false);
  const wire::BlockRef block = make_block(50'000);
  Udp node_udp(loop, {.sends_to_many = true, .lends_from = &pool});
  Listener node(node_udp);
  Listener box(udp);
  Idle idle;
  LaneThreads lanes(loop, node.port, 1, Loop::kShortNap);
  lanes.start(0, idle);
  lanes.post(0, [&](Time) { lanes.network(0).send(box.port.address(), wire::Train{block}); });
  run_until([&] { return box.heard.size() == block->count(); });
  lanes.stop();
  EXPECT_EQ(node_udp.counters().datagrams_lent, block->count());
  EXPECT_TRUE(std::ranges::equal(box.heard.back(), block->datagram(block->count() - 1)));
}

// Answers each datagram with its lane's index after it.
struct Repeater final : wire::Endpoint {
  Repeater(LaneThreads& lanes, std::uint8_t its_lane)
      : network(lanes.network(its_lane)), lane(its_lane) {}
  void receive(Time /*now*/, Address from, ByteView datagram) override {
    Bytes answer(datagram.begin(), datagram.end());
    answer.push_back(lane);
    network.send(from, answer);
  }
  void advance(Time /*now*/) override {}
  Time deadline() const override { return kNever; }

  wire::Network& network;
  std::uint8_t lane;
};

TEST_F(LaneThreadsTest, TheKernelSteersEachEnvelopeToItsSubscribersLane) {
  constexpr int kLanes = 3;
  Udp node_udp(loop, {.lanes = kControlLanes + 1, .box_lanes = kLanes, .sends_to_many = true});
  Listener node(node_udp);
  Listener box(udp);
  std::deque<Repeater> repeaters;
  LaneThreads lanes(loop, node.port, kLanes, Loop::kShortNap);
  for (int lane = 0; lane < kLanes; ++lane) lanes.start(lane, repeaters.emplace_back(lanes, lane));

  Random random(1);
  Bytes envelope(wire::kSubscriberAt + 8);
  envelope[0] = wire::kVersion;
  envelope[1] = raw(wire::Kind::kSession);
  for (std::uint64_t i = 0; i < 60; ++i) {
    boost::endian::store_big_u64(&envelope[wire::kSubscriberAt],
                                 i % 2 == 0 ? 3000 * i : random.next());
    box.port.send(node.port.address(), envelope);
  }
  box.port.send(node.port.address(), ByteView(envelope).first(envelope.size() - 1));
  ++envelope[0];
  box.port.send(node.port.address(), envelope);
  run_until([&] { return box.heard.size() == 60 && node.heard.size() == 2; });

  std::array<int, kLanes> counts{};
  for (const Bytes& answer : box.heard) {
    EXPECT_EQ(answer.back(), wire::lane_of(answer, kLanes));
    ++counts.at(answer.back());
  }
  EXPECT_GE(std::ranges::min(counts), 10);
  EXPECT_EQ(node_udp.counters().datagrams_received, 62);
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
