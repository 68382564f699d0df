#include "service/relay/relay.h"

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <set>

#include "base/core/random.h"
#include "service/relay/overlay.h"

namespace kvod::relay {
namespace {

using namespace std::chrono_literals;

Address group(std::uint32_t number) { return {0xEF000000 + number, 7000}; }

// Three relays and some hosts, on a unicast network with a millisecond of delay.
class Overlaid : public testing::Test {
 protected:
  struct Datagram {
    Address from;
    Address to;
    Bytes bytes;
  };

  struct Machine : wire::Network {
    Machine(Overlaid& world, Address address) : world(world), address(address) {}
    void send(Address to, ByteView datagram) override {
      world.in_flight.push_back({address, to, {datagram.begin(), datagram.end()}});
    }
    void send(Address, wire::Train) override { FAIL(); }
    void join(Address, Address) override { FAIL(); }
    void leave(Address) override { FAIL(); }

    Overlaid& world;
    Address address;
    std::unique_ptr<Relay> relay;
    std::unique_ptr<Overlay> overlay;
    std::multiset<Address> heard;  // groups
    Address last_source;
  };

  Overlaid() {
    for (std::uint32_t ip = 1; ip <= 6; ++ip) machines.emplace_back(*this, Address{ip, 9000});
    for (int i = 0; i < 3; ++i) start_relay(i);
    for (Machine* host : {&sender(), &member(0), &member(1)}) start_overlay(*host);
    run(100ms);
  }

  Machine& sender() { return machines[3]; }
  Machine& member(int index) { return machines[4 + index]; }

  void start_relay(int index) {
    machines[index].relay =
        std::make_unique<Relay>(machines[index], Key{static_cast<std::uint8_t>(random.next())});
  }

  void start_overlay(Machine& host) {
    const std::vector relays = {machines[0].address, machines[1].address, machines[2].address};
    host.overlay =
        std::make_unique<Overlay>(host, relays, random.next(), [&host](Time, const Cargo& cargo) {
          host.heard.insert(cargo.group);
          host.last_source = cargo.source;
        });
  }

  void multicast(Address to) {
    const Detour detour = sender().overlay->detour(to);
    Bytes cargo(detour.prefix.begin(), detour.prefix.end());
    cargo.push_back(42);
    sender().send(detour.relay, cargo);
  }

  // Sends once to each of the first `count` groups, and returns what `host` hears.
  std::multiset<Address> sweep(Machine& host, std::uint32_t count) {
    host.heard.clear();
    for (std::uint32_t number = 0; number < count; ++number) multicast(group(number));
    run(5ms);
    return host.heard;
  }

  std::multiset<Address> join_first(Machine& host, std::uint32_t count) {
    std::multiset<Address> groups;
    for (std::uint32_t number = 0; number < count; ++number) {
      host.overlay->join(group(number));
      groups.insert(group(number));
    }
    return groups;
  }

  static wire::Endpoint* endpoint_of(Machine& machine) {
    if (machine.relay) return machine.relay.get();
    return machine.overlay.get();
  }

  void run(Duration duration) {
    for (const Time end = now + duration; now < end; now += 1ms) {
      for (Datagram& datagram : std::exchange(in_flight, {})) {
        wire::Endpoint* to = endpoint_of(machines[datagram.to.ip - 1]);
        if (cuts.contains({datagram.from, datagram.to})) continue;
        if (to == nullptr || random.chance(trouble)) continue;
        to->receive(now, datagram.from, datagram.bytes);
        if (random.chance(trouble)) in_flight.push_back(std::move(datagram));
      }
      for (Machine& machine : machines) {
        wire::Endpoint* endpoint = endpoint_of(machine);
        if (endpoint != nullptr && endpoint->deadline() <= now) endpoint->advance(now);
      }
    }
  }

  std::size_t memberships() {
    return machines[0].relay->memberships() + machines[1].relay->memberships() +
           machines[2].relay->memberships();
  }

  Random random{1};
  Time now{1s};
  double trouble = 0;  // the chance that a datagram is lost, and that it comes again
  std::set<std::pair<Address, Address>> cuts;  // from, and to
  std::deque<Machine> machines;
  std::vector<Datagram> in_flight;
};

TEST_F(Overlaid, ASenderLeavesARelayThatIsCutOnlyFromTheMembersEitherWay) {
  const auto groups = join_first(member(0), 100);
  const Address relay = machines[0].address;
  for (const bool outward : {true, false}) {
    for (const Address host : {member(0).address, member(1).address}) {
      cuts.insert(outward ? std::pair(relay, host) : std::pair(host, relay));
    }
    run(outward ? 4s : 12s);  // in which a relay that does not hear them forgets them
    EXPECT_EQ(sweep(member(0), 100), groups);
    cuts.clear();
    run(4s);
    const std::uint64_t carried = machines[0].relay->counters().carried;
    EXPECT_EQ(sweep(member(0), 100), groups);
    EXPECT_GT(machines[0].relay->counters().carried, carried);
  }
}

TEST_F(Overlaid, SendsOnceAndEachMemberGetsOneCopy) {
  const auto many = join_first(member(0), 900);
  const auto few = join_first(member(1), 10);
  run(50ms);

  EXPECT_EQ(sweep(member(0), 1000), many);
  EXPECT_EQ(member(1).heard, few);
  EXPECT_EQ(member(1).last_source, sender().address);
  std::uint64_t carried = 0;
  for (int i = 0; i < 3; ++i) {
    EXPECT_GT(machines[i].relay->counters().carried, 250);
    carried += machines[i].relay->counters().carried;
  }
  EXPECT_EQ(carried, 1000);
}

TEST_F(Overlaid, LosingAnyRelayCostsAtMost130Milliseconds) {
  const auto groups = join_first(member(0), 60);
  for (int lost = 0; lost < 3; ++lost) {
    run(2s);
    ASSERT_EQ(sweep(member(0), 60), groups);
    machines[lost].relay.reset();
    EXPECT_NE(sweep(member(0), 60), groups);
    run(125ms);
    EXPECT_EQ(sweep(member(0), 60), groups);
    start_relay(lost);
  }
}

TEST_F(Overlaid, RelaysThatAllRestartAreRefilled) {
  const auto groups = join_first(member(0), 500);
  run(50ms);
  for (int i = 0; i < 3; ++i) start_relay(i);
  run(1100ms);
  EXPECT_EQ(sweep(member(0), 500), groups);
}

TEST_F(Overlaid, MembershipsEndWithTheirHost) {
  join_first(member(0), 50);
  join_first(member(1), 20);
  run(50ms);
  ASSERT_EQ(memberships(), 140);

  start_overlay(member(0));
  run(1100ms);
  EXPECT_EQ(memberships(), 40);

  member(1).overlay.reset();
  run(Relay::kLease + 1100ms);
  EXPECT_EQ(memberships(), 0);
}

TEST_F(Overlaid, MembershipsComeRightThroughLossAndDuplicates) {
  trouble = 0.3;
  std::set<Address> joined;
  for (int step = 0; step < 5000; ++step) {
    const Address changed = group(random.below(300));
    if (joined.erase(changed) != 0) {
      member(0).overlay->leave(changed);
    } else {
      joined.insert(changed);
      member(0).overlay->join(changed);
    }
    run(1ms);
  }
  trouble = 0;
  run(1100ms);
  EXPECT_THAT(sweep(member(0), 300), testing::ElementsAreArray(joined));
  EXPECT_EQ(memberships(), 2 * joined.size());
}

TEST_F(Overlaid, AnUnprovenAddressGetsNoMoreThanItSentAndSendsNothing) {
  join_first(member(0), 10);
  run(50ms);
  in_flight.clear();
  Relay& relay = *machines[0].relay;
  const std::size_t before = relay.memberships();
  Bytes bytes;

  relay.receive(now, {77, 1}, encode(Report{Cookie{5}, 1, 1, {{group(0), true}}}, bytes));
  for (std::uint32_t number = 0; number < 10; ++number) {
    relay.receive(now, {77, 1}, encode(Cargo{Cookie{5}, group(number)}, bytes));
  }

  EXPECT_EQ(relay.memberships(), before);
  EXPECT_EQ(relay.counters().unproven, 10);
  ASSERT_EQ(in_flight.size(), 1);
  EXPECT_EQ(in_flight[0].bytes.size(), kHeaderBytes);
}

TEST_F(Overlaid, MalformedDatagramsAreCounted) {
  Bytes bytes;
  encode(Report{{}, 1, 1, {{group(0), true}}}, bytes);
  for (const std::size_t size : {0, 1, 23, 25, 30}) {
    machines[0].relay->receive(now, {77, 1}, ByteView(bytes).first(size));
    member(0).overlay->receive(now, machines[0].address, ByteView(bytes).first(size));
  }
  EXPECT_EQ(machines[0].relay->counters().malformed, 5);
  EXPECT_EQ(member(0).overlay->malformed(), 5);
}

}  // namespace
}  // namespace kvod::relay
