#include "base/io/udp.h"

#include <gmock/gmock.h>
#include <netinet/udp.h>

#include <deque>
#include <filesystem>
#include <latch>
#include <numeric>
#include <thread>

#include "base/io/block_pool.h"
#include "base/io/joiner.h"
#include "base/io/receiver.h"
#include "base/io/test_support.h"
#include "service/relay/relay.h"

namespace kvod::io {

void PrintTo(const UdpOptions& options, std::ostream* out) {
  *out << "gro_" << options.gro << "_workers_" << options.receive_workers
       << (options.sends_to_many ? "_many" : "");
}

namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Each datagram that it reads brings another, so it never empties its socket.
TEST_F(UdpTest, ANodeThatStaysBehindItsBoxesSkipsToTheirNewestMessages) {
  Udp laned(loop, {.lanes = 3});
  Listener node(laned);
  Listener box(udp);
  const auto say = [&] { box.port.send(node.port.address(), Bytes{1, 3}); };
  node.on_receive = [&] {
    if (node.overwhelmings == 0) say();
  };
  for (int i = 0; i < 300; ++i) say();
  run_until([&] { return node.overwhelmings > 0; });
  EXPECT_EQ(laned.counters().receive_overflows, 300 - 256);
}

TEST_F(UdpTest, AProcessThatReadsLateKnowsWhenTheDatagramCame) {
  Udp stamped(loop, {.stamp_arrivals = true});
  Listener box(stamped);
  Listener node(udp);
  Duration waited{};
  box.on_receive = [&] { waited = box.last_at - box.port.arrival(box.last_at); };
  // The kernel begins to stamp a moment after it is first asked to.
  run_until([&] {
    node.port.send(box.port.address(), hello);
    std::this_thread::sleep_for(30ms);
    return waited >= 25ms;
  });
}

// A card does that to a short datagram that follows long ones. Loopback does it to one message.
TEST_F(UdpTest, ALinksFrameThatIsJoinedToATrainOfFilmKeepsItsTime) {
  const wire::BlockRef block = make_block(5'000);
  Bytes joined(block->datagrams().begin(), block->datagrams().end());
  const Bytes frame{wire::kVersion, raw(wire::Kind::kLink), 0};
  joined.insert(joined.end(), frame.begin(), frame.end());
  const os::Descriptor server(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const auto stride = static_cast<int>(block->shape().datagram());
  ASSERT_EQ(setsockopt(server.get(), SOL_UDP, UDP_SEGMENT, &stride, sizeof stride), 0);
  for (const int workers : {0, 1}) {
    Udp laned(loop, {.receive_workers = workers, .lanes = 3});
    Listener node(laned);
    const sockaddr_in to = to_sockaddr(node.port.address());
    Duration waited{};
    node.on_receive = [&] {
      if (node.heard.back() == frame) waited = Loop::now() - node.port.arrival(node.last_at);
    };
    run_until([&] {
      sendto(server.get(), joined.data(), joined.size(), 0, reinterpret_cast<const sockaddr*>(&to),
             sizeof to);
      std::this_thread::sleep_for(30ms);
      return waited >= 25ms;
    });
  }
}

class UdpPathTest : public UdpTest, public testing::WithParamInterface<UdpOptions> {};

TEST_P(UdpPathTest, CarriesWholeBlocksAndChosenSlotsIntactAndInOrder) {
  Udp tuned(loop, GetParam());
  Listener sender(tuned);
  Listener receiver(tuned);
  tuned.expect_film_from({sender.port.address()});
  const wire::BlockRef block = make_block(150'000);
  sender.port.send(receiver.port.address(), wire::Train{block});
  sender.port.send(receiver.port.address(), {block, wire::Purpose::kRepair, {90, 3, 4}});
  run_until([&] { return receiver.heard.size() == block->count() + 3; });

  std::vector<int> expected(block->count());
  std::iota(expected.begin(), expected.end(), 0);
  expected.insert(expected.end(), {90, 3, 4});
  ASSERT_EQ(receiver.indexes(), expected);
  for (std::size_t i = 0; i < expected.size(); ++i) {
    EXPECT_TRUE(std::ranges::equal(receiver.heard[i], block->datagram(expected[i])));
  }
  EXPECT_EQ(receiver.last_from, sender.port.address());
}

INSTANTIATE_TEST_SUITE_P(
    Options, UdpPathTest,
    testing::Values(UdpOptions{}, UdpOptions{.gro = false},
                    UdpOptions{.lanes = 8, .sends_to_many = true},
                    UdpOptions{.sends_to_many = true}, UdpOptions{.receive_workers = 2, .lanes = 8},
                    UdpOptions{.gro = false, .receive_workers = 1, .lanes = 3}));

TEST_F(UdpTest, LongTrainsOfThePoolGoUncopiedAndInOrderAmongTheRest) {
  const wire::BlockRef on_heap = make_block(50'000);
  const BlockPool pool(1 << 20, false);
  const wire::BlockRef pooled = make_block(70'000);
  Udp node(loop, {.sends_to_many = true, .lends_from = &pool});
  Listener sender(node);
  Listener receiver(udp);
  const Address to = receiver.port.address();
  sender.port.send(to, wire::Train{on_heap});
  sender.port.send({to.ip, 0}, wire::Train{pooled});  // which the kernel refuses
  sender.port.send(to, wire::Train{pooled});

  std::vector<Bytes> expected;
  for (const wire::BlockRef& block : {on_heap, pooled}) {
    for (std::size_t slot = 0; slot < block->count(); ++slot) {
      expected.emplace_back(block->datagram(slot).begin(), block->datagram(slot).end());
    }
  }
  run_until([&] {
    return receiver.heard.size() == expected.size() &&
           node.counters().datagrams_sent == expected.size();
  });
  EXPECT_EQ(receiver.heard, expected);
  EXPECT_EQ(node.counters().datagrams_lent, 46);  // the last five are a message too short for it
  EXPECT_EQ(node.counters().send_drops, pooled->count());
}

TEST_F(UdpTest, AMemberHearsOnlyTheSourceThatItNamed) {
  Listener sender(udp);
  Listener member(udp);
  Port stranger(udp, {kLoopback.ip + 1, 0});
  const Address specific{0xE8010203, sender.port.address().port};  // 232.1.2.3
  member.port.join(specific, sender.port.address());
  stranger.send(specific, Bytes{9});
  sender.port.send(specific, hello);
  run_until([&] { return !member.heard.empty(); });

  member.port.join(specific, stranger.address());
  sender.port.send(specific, hello);
  stranger.send(specific, Bytes{8});
  run_until([&] { return member.heard.size() >= 2; });
  EXPECT_THAT(member.heard, ElementsAre(hello, Bytes{8}));
}

TEST_F(UdpTest, OfMembersThatShareFilmOnlyTheOldestIsGivenIt) {
  Listener sender(udp);
  Listener older(udp);
  Listener newer(udp);
  Listener apart(udp);
  for (Listener* member : {&older, &newer, &apart}) {
    if (member != &apart) member->port.share_film();
    member->port.join(group(sender), sender.port.address());
  }
  const wire::BlockRef block = make_block(5'000);
  sender.port.send(group(sender), {block, wire::Purpose::kService, {0}});
  sender.port.send(group(sender), hello);
  run_until([&] { return older.heard.size() + newer.heard.size() + apart.heard.size() >= 5; });
  EXPECT_THAT(std::exchange(newer.heard, {}), ElementsAre(hello));

  older.port.leave(group(sender));
  sender.port.send(group(sender), {block, wire::Purpose::kService, {1}});
  run_until([&] { return apart.heard.size() == 3 && !newer.heard.empty(); });
  EXPECT_THAT(newer.indexes(), ElementsAre(1));
}

TEST_F(UdpTest, ARepeatedBeaconWaitsForTheNextCallAndKeepsItsTime) {
  const Bytes beacon{wire::kVersion, raw(wire::Kind::kBeacon), 1};
  const Bytes changed{wire::kVersion, raw(wire::Kind::kBeacon), 2};
  Listener sender(udp);
  Listener box(udp);
  box.port.join(group(sender), sender.port.address());
  for (std::uint64_t sent = 1; sent <= 3; ++sent) {
    sender.port.send(group(sender), beacon);
    run_until([&] { return udp.counters().datagrams_received == sent; });
  }
  EXPECT_THAT(box.heard, ElementsAre(beacon));

  const Time read = Loop::now();
  std::vector<bool> early;
  box.on_receive = [&] { early.push_back(box.last_at < read); };
  sender.port.send(group(sender), changed);
  run_until([&] { return box.heard.size() == 4; });
  EXPECT_THAT(box.heard, ElementsAre(beacon, beacon, beacon, changed));
  EXPECT_THAT(early, ElementsAre(true, true, false));
}

TEST_F(UdpTest, ABoxThatSleepsAmidBeaconsIsWokenOnceTheyStop) {
  using namespace std::chrono_literals;
  struct Box : Listener {
    using Listener::Listener;
    void advance(Time /*now*/) override { due = kNever; }
    Time deadline() const override { return due; }
    Time due = kNever;
  };
  const Bytes beacon{wire::kVersion, raw(wire::Kind::kBeacon), 1};
  Listener sender(udp);
  Box box(udp);
  box.port.sleep_amid_beacons([] { return kNever; });
  box.port.join(group(sender), sender.port.address());
  Time repeated;
  box.on_receive = [&] {
    if (box.heard.size() > 1) return;
    repeated = Loop::now();
    sender.port.send(group(sender), beacon);
    box.due = Loop::now() + 120ms;
  };
  sender.port.send(group(sender), beacon);
  run_until([&] { return box.heard.size() == 2 && box.due == kNever; });
  EXPECT_GE(Loop::now(), repeated + 160ms);
}

TEST_F(UdpTest, ABeaconThatHasWaitedNeverTurnsTimeBack) {
  const Bytes beacon{wire::kVersion, raw(wire::Kind::kBeacon), 1};
  Listener sender(udp);
  Listener box(udp);
  box.port.join(group(sender), sender.port.address());
  for (std::uint64_t sent = 1; sent <= 2; ++sent) {
    sender.port.send(group(sender), beacon);
    run_until([&] { return udp.counters().datagrams_received == sent; });
  }
  ASSERT_THAT(box.heard, ElementsAre(beacon));

  const Time pressed = Loop::now();
  box.port.refresh();
  box.on_receive = [&] { EXPECT_GE(box.last_at, pressed); };
  sender.port.send(box.port.address(), hello);
  run_until([&] { return box.heard.size() == 3; });
}

TEST_F(UdpTest, AJoinWorkerJoinsSoonAndClosesWhatIsLeft) {
  const auto open_files = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  Udp aside(loop, {.join_worker = true});
  Listener sender(udp);
  Listener member(aside);
  const auto files = open_files();
  member.port.join(group(sender, 1), sender.port.address());
  member.port.leave(group(sender, 1));
  member.port.join(group(sender), sender.port.address());
  run_until([&] {
    sender.port.send(group(sender), hello);
    return !member.heard.empty();
  });
  member.port.leave(group(sender));
  run_until([&] { return open_files() == files; });
  EXPECT_EQ(aside.counters().join_failures, 0);
}

TEST_F(UdpTest, APortHasNotCaughtUpWhileGroupsLieUnread) {
  constexpr std::uint32_t kGroups = 100;
  Listener sender(udp);
  Listener member(udp);
  for (std::uint32_t index = 0; index < kGroups; ++index) {
    member.port.join(group(sender, index), sender.port.address());
    sender.port.send(group(sender, index), hello);
  }
  const auto is_behind = [&] {
    const Time now = Loop::now();
    return member.port.caught_up_at(now) < now;
  };
  bool was_behind = false;
  member.on_receive = [&] { was_behind = was_behind || is_behind(); };
  run_until([&] { return member.heard.size() == kGroups && !is_behind(); });
  EXPECT_TRUE(was_behind);
}

TEST_F(UdpTest, AJoinerIsBehindUntilItHasJoined) {
  std::latch kernels_lock(1);
  Joiner joiner;
  const auto socket =
      joiner.join({.fd = os::Descriptor()}, [&](const Socket&) { kernels_lock.wait(); });
  EXPECT_LE(joiner.behind_since(), Loop::now());
  kernels_lock.count_down();
  run_until([&] { return joiner.behind_since() == kNever; });
}

TEST_F(UdpTest, HearsHundredsOfGroupsAndOnlyThoseJoined) {
  Listener sender(udp);
  Listener many(udp);
  Listener one(udp);
  for (std::uint32_t i = 0; i < 500; ++i) many.port.join(group(sender, i), sender.port.address());
  one.port.join(group(sender, 3), sender.port.address());
  one.port.join(group(sender, 3), sender.port.address());
  one.port.join(group(sender, 4), sender.port.address());
  one.port.leave(group(sender, 4));
  for (std::uint32_t i = 0; i < 600; ++i) sender.port.send(group(sender, i), hello);
  run_until([&] { return many.heard.size() == 500; });

  EXPECT_THAT(one.heard, ElementsAre(hello));
  EXPECT_EQ(udp.counters().groups, 500);
  EXPECT_EQ(udp.counters().datagrams_received, 500);
}

TEST_F(UdpTest, AnEndpointMayLeaveTheGroupThatItIsHearing) {
  Listener sender(udp);
  Listener member(udp);
  member.port.join(group(sender), sender.port.address());
  member.on_receive = [&] { member.port.leave(group(sender)); };
  sender.port.send(group(sender), wire::Train{make_block(5000)});
  run_until([&] { return !member.heard.empty(); });
  EXPECT_EQ(udp.counters().groups, 0);
}

TEST_F(UdpTest, AFloodOfFilmOverflowsItsLaneButNotTheControlLane) {
  Udp laned(loop, {.lanes = 4});
  Listener sender(udp);
  Listener node(laned);
  const wire::BlockRef block = make_block(1'000'000);
  for (int i = 0; i < 20; ++i) sender.port.send(node.port.address(), wire::Train{block});
  for (int i = 0; i < 100; ++i) sender.port.send(node.port.address(), hello);
  run_until([&] { return std::ranges::count(node.heard, hello) == 100; });

  // The kernel reports drops with the next datagram that it does queue.
  run_until([&] {
    sender.port.send(node.port.address(), {block, wire::Purpose::kRepair, {0}});
    return laned.counters().receive_overflows > 0;
  });
}

TEST_F(UdpTest, RefusesAnAddressInUseAndAnUnknownInterface) {
  Udp laned(loop, {.lanes = 4});
  const Port first(laned, kLoopback);
  EXPECT_THROW(Port(laned, first.address()), Error);
  Udp misnamed(loop, {.join_interface = "no-such-if"});
  EXPECT_THROW(Port(misnamed, kLoopback), Error);
}

TEST_F(UdpTest, ARelayCarriesOneCopyOfATrainToEachProcess) {
  Port relay_port(udp, kLoopback);
  relay::Relay relay(relay_port, Key{});
  relay_port.drive(relay);
  const UdpOptions relayed{.relays = {relay_port.address()}, .own_ip = kLoopback.ip};
  Udp sending(loop, relayed);
  Udp listening(loop, relayed);
  Listener sender(sending);
  Listener first(listening);
  Listener second(listening);
  for (Listener* member : {&sender, &first, &second}) {
    member->port.join(group(sender), sender.port.address());
  }
  run_until([&] { return relay.memberships() == 2; });

  const wire::BlockRef block = make_block(50 * wire::kMaxPayload);
  sender.port.send(group(sender), wire::Train{block});
  sender.port.send(group(sender), block->datagram(3));
  run_until([&] { return first.heard.size() == 51 && second.heard.size() == 51; });

  EXPECT_THAT(first.heard[49], testing::ElementsAreArray(block->datagram(49)));
  EXPECT_EQ(second.indexes().back(), 3);
  EXPECT_EQ(first.last_from, sender.port.address());
  EXPECT_EQ(relay.counters().carried, 51);
  EXPECT_EQ(relay.counters().copies, 2 * 51);
}

// Each datagram that it reads brings another, for longer than it would bear a backlog from boxes.
TEST_F(UdpTest, ANodeThatStaysBehindItsRelaySkipsNoFilm) {
  Listener relay(udp);
  Udp laned(loop, {.lanes = 3, .relays = {relay.port.address()}, .own_ip = kLoopback.ip});
  Listener node(laned);
  node.port.join(group(node), node.port.address());
  run_until([&] { return !relay.heard.empty(); });

  Bytes cargo;
  relay::encode(
      relay::Cargo{.group = group(node), .source = node.port.address(), .datagram = hello}, cargo);
  std::size_t sent = 0;
  const auto forward = [&] {
    relay.port.send(relay.last_from, cargo);
    ++sent;
  };
  std::optional<Time> first_heard;
  node.on_receive = [&] {
    if (!first_heard) first_heard = node.last_at;
    if (node.last_at < *first_heard + 2 * Receiver::kLongestBehind) forward();
  };
  for (int i = 0; i < 300; ++i) forward();
  run_until([&] { return node.heard.size() + laned.counters().receive_overflows == sent; });
  EXPECT_EQ(node.heard.size(), sent);
}

}  // namespace
}  // namespace kvod::io
