// The UDP path on a machine whose network goes wrong. Each test has a network namespace of its own.

#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <future>

#include "base/io/block_pool.h"
#include "base/io/lane_threads.h"
#include "base/io/sender.h"
#include "base/io/test_support.h"

namespace kvod::io {
namespace {

using namespace std::chrono_literals;

constexpr Address kHere{0x0A000001, 0};  // 10.0.0.1
constexpr Address kGroup{0xE8010101, 7000};

void run(const std::string& command) {
  // NOLINTNEXTLINE(bugprone-command-processor,cert-env33-c): the commands are this file's own
  ASSERT_EQ(std::system(("PATH=$PATH:/usr/sbin; " + command).c_str()), 0) << command;
}

void plug_in() {
  run("ip link add near type veth peer name far && ip address add 10.0.0.1/16 dev near && "
      "ip link set lo up && ip link set near up && ip link set far up");
}

// Outside, it runs this one test again in a namespace.
bool is_inside() {
  if (std::getenv("KVOD_TEST_INSIDE") != nullptr) {
    plug_in();
    return true;
  }
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  run(fmt::format("KVOD_TEST_INSIDE=1 unshare -rn '{}' --gtest_brief=1 --gtest_filter={}.{}",
                  std::filesystem::read_symlink("/proc/self/exe").string(), test.test_suite_name(),
                  test.name()));
  return false;
}

struct Counter : wire::Endpoint {
  explicit Counter(Udp& udp) : port(udp, kHere) { port.drive(*this); }
  void receive(Time, Address, ByteView) override { ++heard; }
  void advance(Time) override {}
  Time deadline() const override { return kNever; }

  Port port;
  std::size_t heard = 0;
};

enum class From : std::uint8_t { kHead, kLane };

// Sends by its own port, or from the thread of a lane.
struct Node : Counter {
  Node(Udp& udp, From from)
      : Counter(udp), lanes(udp.loop(), port, from == From::kLane ? 1 : 0, 0ms) {
    if (from == From::kLane) lanes.start(0, idle);
  }

  template <typename Cargo>
  void send(Address to, const Cargo& cargo) {
    if (lanes.count() == 0) return port.send(to, cargo);
    const auto sent = std::make_shared<std::promise<void>>();
    const std::future<void> done = sent->get_future();
    lanes.post(0, [&, sent](Time) {
      lanes.network(0).send(to, cargo);
      sent->set_value();
    });
    done.wait();
  }

  Idle idle;
  LaneThreads lanes;
};

class HostTest : public testing::Test {
 protected:
  // Calls `step` every millisecond until it returns true.
  bool comes_true(const std::function<bool()>& step) {
    const Time give_up = Loop::now() + 20s;
    bool done = false;
    Timer check(loop, [&](Time now) {
      done = step();
      done || now > give_up ? loop.stop() : check.set(now + 1ms);
    });
    check.set(Time());
    loop.run();
    return done;
  }

  static wire::Train train_of(std::uint32_t packets) {
    auto block = std::make_shared<wire::Block>(
        wire::BlockName(), wire::Shape{static_cast<std::uint32_t>(packets * wire::kMaxPayload)});
    for (std::size_t slot = 0; slot < packets; ++slot) std::ranges::fill(block->payload(slot), 0);
    return {block};
  }

  Loop loop;
  const wire::Train train = train_of(40);
};

class HostSendingTest : public HostTest, public testing::WithParamInterface<From> {};

INSTANTIATE_TEST_SUITE_P(From, HostSendingTest, testing::Values(From::kHead, From::kLane),
                         [](const auto& test) {
                           return test.param == From::kHead ? "Head" : "Lane";
                         });

TEST_P(HostSendingTest, HostsThatHaveVanishedCostTheOthersNothing) {
  if (!is_inside()) return;
  Udp node_udp(loop, {.sends_to_many = true});
  Udp box_udp(loop, {});
  Node node(node_udp, GetParam());
  Counter box(box_udp);
  for (std::uint32_t round = 1; round <= 4; ++round) {
    for (std::uint32_t host = 0; host < 120; ++host) {
      node.send({kHere.ip + 256 + host, 7000}, train);
    }
    node.send(box.port.address(), train);
    ASSERT_TRUE(comes_true([&] { return box.heard == round * train.packets(); }));
  }
  EXPECT_EQ(node_udp.counters().send_drops, 0);
  // Had a send waited for room, ARP would have given up by now.
  run("! ip neighbor show | grep FAILED");

  for (int i = 0; i < 20; ++i) Port(box_udp, kHere).send(node.port.address(), Bytes{1});
  EXPECT_TRUE(comes_true([&] { return node.heard == 20; })) << "none goes to a send-only socket";
}

// The host has no address at first, so its packets wait for ARP. The far end of the cable is in
// this namespace, so they come back as if from outside.
TEST_P(HostSendingTest, APacketThatWaitsForArpKeepsItsOwnFilm) {
  if (!is_inside()) return;
  run("cd /proc/sys/net/ipv4 && echo 1 >conf/all/accept_local && echo 0 >conf/all/rp_filter && "
      "echo 0 >conf/far/rp_filter && echo 100 >neigh/near/mcast_solicit");
  const BlockPool pool(1 << 20, false, Duration(0));
  Udp node_udp(loop, {.sends_to_many = true, .lends_from = &pool});
  Udp box_udp(loop, {});
  Node node(node_udp, GetParam());
  Listener box(box_udp, {0, 7000});
  const Address late_host{kHere.ip + 1, 7000};
  std::vector<Bytes> expected;
  {
    const wire::BlockRef block = make_block(50'000, 1);
    for (std::size_t slot = 0; slot < block->count(); ++slot) {
      expected.emplace_back(block->datagram(slot).begin(), block->datagram(slot).end());
    }
    node.send(late_host, wire::Train{block});
  }
  ASSERT_TRUE(comes_true([&] { return node_udp.counters().datagrams_lent == expected.size(); }));
  for (int more = 0; more < 10; ++more) {
    node.send({late_host.ip + 1, 7000}, wire::Train{make_block(50'000, 2)});
  }
  run("ip link set far address 02:00:00:00:00:02 && ip address add 10.0.0.2/32 dev far && "
      "ip neighbor replace 10.0.0.2 lladdr 02:00:00:00:00:02 dev near");
  ASSERT_TRUE(comes_true([&] { return box.heard.size() == expected.size(); }));
  EXPECT_TRUE(box.heard == expected);
}

// As in `kvod run`. The kernel would copy a loan by MSG_ZEROCOPY, and the lender would soon rest.
TEST_F(HostTest, AllFilmIsLentWithinANetworkThatLiesOnTheLoopback) {
  if (!is_inside()) return;
  run("ip address add 10.8.0.1/16 dev lo && ip address add 10.9.0.1/32 dev lo");
  EXPECT_FALSE(LoopbackNetwork::around(kHere.ip));
  EXPECT_FALSE(LoopbackNetwork::around(0x0A090001));
  const BlockPool pool(1 << 20, false);
  Udp udp(loop, {.sends_to_many = true, .lends_from = &pool});
  Udp box_udp(loop, {});
  Port node(udp, {0x0A080002, 0});
  Listener box(box_udp, {0x0A080003, 0});
  const wire::BlockRef block = make_block(50'000);
  for (std::size_t sent = 1; sent <= 100; ++sent) {
    node.send(box.port.address(), wire::Train{block});
    ASSERT_TRUE(comes_true([&] { return box.heard.size() == sent * block->count(); }));
  }
  EXPECT_EQ(udp.counters().datagrams_lent, box.heard.size());

  node.send({kHere.ip + 1, 7000}, wire::Train{block});
  EXPECT_GT(block.use_count(), 1) << "what waits for ARP is still held";
}

TEST_F(HostTest, ALentBlockIsLetGoOnceItHasLeftThoughOtherSendsFail) {
  if (!is_inside()) return;
  const BlockPool pool(1 << 20, false);
  Udp udp(loop, {.sends_to_many = true, .lends_from = &pool});
  Counter node(udp);
  Counter box(udp);
  const wire::BlockRef lent = make_block(50'000);
  const wire::BlockRef other = make_block(50'000);
  node.port.send(box.port.address(), wire::Train{lent});
  node.port.send({kHere.ip, 0}, wire::Train{lent});  // which the kernel refuses
  EXPECT_GT(lent.use_count(), 1);
  EXPECT_TRUE(comes_true([&] {
    for (int i = 0; i < 10; ++i) node.port.send(box.port.address(), wire::Train{other});
    return udp.counters().datagrams_lent > 2 * lent->count();
  }));
  EXPECT_EQ(lent.use_count(), 1);
}

TEST_F(HostTest, AHostThatRefusesSegmentsIsNotAskedAtEachTrain) {
  Udp udp(loop, {});
  SendSockets sockets(std::make_shared<std::vector<Socket>>(open_lanes(kLoopback, {})), {});
  Listener box(udp);
  sockets.note_refused_segments(box.port.address());
  SendTally tally;
  Sender(tally).send(sockets, box.port.address(), train, std::nullopt);
  EXPECT_TRUE(comes_true([&] { return box.heard.size() == train.packets(); }));
  EXPECT_FALSE(sockets.may_segment(box.port.address()));
  EXPECT_TRUE(sockets.may_segment(kHere));
  EXPECT_TRUE(comes_true([&] {
    int spared = 0;
    while (spared < 1000 && !sockets.may_segment(box.port.address())) ++spared;
    return spared < 1000;
  }));
}

TEST_P(HostSendingTest, AClosedPortsErrorsCostTheOthersNothing) {
  if (!is_inside()) return;
  Udp udp(loop, {.sends_to_many = true});
  Node node(udp, GetParam());
  Counter box(udp);
  for (std::uint16_t port = 1; port <= 50; ++port) {
    node.send({kHere.ip, port}, Bytes{1});
    node.send(box.port.address(), Bytes{1});
  }
  EXPECT_TRUE(comes_true([&] { return box.heard == 50; }));
  EXPECT_EQ(udp.counters().send_drops, 0);
}

TEST_P(HostSendingTest, WhatTheKernelDropsOrRefusesIsCountedWithItsReason) {
  if (!is_inside()) return;
  run("ip neighbor add 10.0.0.2 lladdr 02:00:00:00:00:02 dev near && "
      "tc qdisc add dev near root tbf rate 8kbit burst 2k limit 4k");
  Udp udp(loop, {.sends_to_many = true});
  Node node(udp, GetParam());
  for (int i = 0; i < 100; ++i) node.send({kHere.ip + 1, 7000}, Bytes(1000));
  EXPECT_GT(udp.counters().send_drops, 70);
  EXPECT_EQ(udp.counters().last_send_drop.error, ENOBUFS);

  const Address unrouted{0x0B000001, 7000};
  node.send(unrouted, train);
  EXPECT_EQ(udp.counters().last_send_drop.error, ENETUNREACH);
  EXPECT_EQ(udp.counters().last_send_drop.address, unrouted);
}

TEST_P(HostSendingTest, MulticastComesBackOnAnInterfaceThatIsMadeAgain) {
  if (!is_inside()) return;
  const UdpOptions named{.join_interface = "near",
                         .send_interface = "near",
                         .receive_workers = 1,
                         .join_worker = true,
                         .sends_to_many = true};
  for (const UdpOptions& options : {UdpOptions(), named}) {
    Udp udp(loop, options);
    Node node(udp, options.sends_to_many ? GetParam() : From::kHead);
    Counter member(udp);
    Counter latecomer(udp);
    const Address later_group{kGroup.ip + 1, kGroup.port};
    const auto hears = [&](Counter& listener, Address group) {
      listener.heard = 0;
      return comes_true([&] {
        node.send(group, train);
        return listener.heard > 10 * train.packets();
      });
    };
    member.port.join(kGroup, node.port.address());
    ASSERT_TRUE(hears(member, kGroup));

    run("ip link delete near");
    latecomer.port.join(later_group, node.port.address());
    ASSERT_TRUE(comes_true([&] { return udp.counters().last_join_failure.error == ENODEV; }));
    plug_in();
    EXPECT_TRUE(hears(latecomer, later_group));
    EXPECT_TRUE(hears(member, kGroup));
  }
}

TEST_F(HostTest, TheLongestTrainFitsAnMtuOf1460) {
  if (!is_inside()) return;
  run("ip link set lo mtu 1460");
  Udp udp(loop, {});
  Counter node(udp);
  node.port.send(node.port.address(), train);
  EXPECT_TRUE(comes_true([&] { return node.heard == train.packets(); }));
}

}  // namespace
}  // namespace kvod::io
