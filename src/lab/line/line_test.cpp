#include "lab/line/line.h"

#include <gtest/gtest.h>

#include <bit>

#include "lab/line/link.h"

namespace kvod::line {
namespace {

using namespace std::chrono_literals;
using lab::Role;
using wire::Arrival;
using wire::Arrivals;

constexpr int kDraws = 2'000'000;

struct Pattern {
  double share = 0;
  double mean_run = 0;
};

Pattern measure(double share, double burst) {
  Strikes strikes(share, burst, Random(1));
  double struck = 0;
  double runs = 0;
  bool last = false;
  for (int i = 0; i < kDraws; ++i) {
    const bool now = strikes.next(1) != 0;
    struck += now;
    runs += now && !last;
    last = now;
  }
  return {struck / kDraws, struck / runs};
}

TEST(Strikes, HaveTheShareAndTheRunLengthAskedFor) {
  EXPECT_NEAR(measure(0.01, 1).share, 0.01, 0.0005);
  EXPECT_NEAR(measure(0.3, 1).mean_run, 1 / 0.7, 0.01);  // as chance alone gives
  EXPECT_NEAR(measure(0.01, 8).share, 0.01, 0.001);
  EXPECT_NEAR(measure(0.01, 8).mean_run, 8, 0.5);
  EXPECT_NEAR(measure(0.9, 2).share, 0.9, 0.005);
  EXPECT_EQ(measure(0, 8).share, 0);
  EXPECT_EQ(measure(1, 8).share, 1);
}

TEST(Strikes, DoNotDependOnHowDatagramsAreBatched) {
  Strikes batched(0.1, 3, Random(5));
  Strikes single(0.1, 3, Random(5));
  for (std::size_t round = 0; round < 1000; ++round) {
    const std::size_t count = 1 + round % wire::kMaxBatch;
    Mask expected = 0;
    for (std::size_t i = 0; i < count; ++i) expected |= single.next(1) << i;
    ASSERT_EQ(batched.next(count), expected);
  }
}

Batch film(Duration at, std::size_t packets) {
  return Batch::at_once(Time(at), packets, wire::kMaxDatagram, true);
}
int count(const Batch& batch) { return std::popcount(batch.datagrams); }

constexpr double kStream = 750'000;
constexpr int kFullQueue = 64 * 1024 / (wire::kMaxDatagram + 42);

TEST(Queue, OfABoxTakesWhatFitsAndDrainsAtEightStreams) {
  Queue queue = Queue::of_box(kStream, 64);
  const Batch first = queue.pass(film(0ms, 64));
  EXPECT_EQ(first.datagrams, wire::all_of(kFullQueue));
  EXPECT_NEAR(to_seconds(first.until), kFullQueue * wire::kMaxPayload / (8 * kStream), 1e-6);
  EXPECT_EQ(count(queue.pass(film(0ms, 1))), 0);
  EXPECT_NEAR(count(queue.pass(film(5ms, 64))), 0.005 * 8 * kStream / wire::kMaxPayload, 1);
}

TEST(Queue, OfAThinBoxCarriesAMegabit) {
  EXPECT_NEAR(to_seconds(Queue::of_box(100, 64).pass(film(0ms, 10)).until),
              10 * wire::kMaxPayload / 125'000.0, 1e-6);
}

TEST(Queue, HasRoomForATrainThatASlowerLinkHasSpreadOut) {
  Batch spread = film(0ms, 64);
  spread.until = Time(20ms);
  const Batch passed = Queue::of_box(kStream, 4).pass(spread);
  EXPECT_EQ(count(passed), 64);
  EXPECT_GE(passed.until, spread.until);
}

TEST(Queue, MeetsABatchThatIsToldLateAsItWasThen) {
  Queue queue = Queue::of_box(kStream, 64);
  queue.pass(film(0ms, kFullQueue));
  queue.pass(film(50ms, kFullQueue));
  EXPECT_EQ(count(queue.pass(film(0ms, 8))), 0);
  EXPECT_EQ(count(queue.pass(film(45ms, kFullQueue))), kFullQueue);
  EXPECT_EQ(count(queue.pass(film(54ms, 8))), 0);
}

TEST(Membership, BeginsAndEndsLateAndIsNotBrokenByAQuickReturn) {
  const Impairment line{.join_ms = 50, .leave_ms = 2000};
  Membership member;
  member.join(Time(), line);
  EXPECT_FALSE(member.flows(Time(49ms)));
  EXPECT_TRUE(member.flows(Time(50ms)));
  member.leave(Time(1s), line);
  EXPECT_TRUE(member.flows(Time(2999ms)) && !member.is_wanted(Time(2999ms)));
  EXPECT_FALSE(member.flows(Time(3s)));
  member.join(Time(2s), line);
  EXPECT_TRUE(member.flows(Time(2s)) && member.is_wanted(Time(2s)));
}

class LinkTest : public testing::Test {
 protected:
  // Offers so many packets each millisecond for a second, and returns the share that passed.
  double offer(std::size_t packets, std::optional<Role> to = Role::kBoxes) {
    double passed = 0;
    for (int tick = 0; tick < 1000; ++tick, now += 1ms) {
      const Batch left = link.send(film(now, packets), to);
      passed += count(left);
      if (count(left) > 0) wait = left.until - Time(now);
    }
    return passed / (1000.0 * packets);
  }
  bool hears(Role from, bool multicast) {
    return !link.hear(film(now, 1), from, multicast).empty();
  }

  Link link{{Role::kAccess, 40 * kStream}, Random(1)};
  Duration now{};
  Duration wait{};
};

TEST_F(LinkTest, CarriesItsBudgetAndALittleMore) {
  offer(64);
  EXPECT_NEAR(offer(64) * 64'000 * wire::kMaxPayload, 1.15 * 40 * kStream + 1.25e6, 1e4);
}

TEST_F(LinkTest, NarrowedCarriesAShareOfWhatItSentBehindTenMilliseconds) {
  offer(10);
  link.impose(0, {.since = Time(now), .peers = Role::kBoxes, .share = 0.5});
  EXPECT_NEAR(offer(10), 0.5, 0.01);
  EXPECT_NEAR(to_seconds(wait), 0.01, 0.001);
  EXPECT_EQ(offer(10, Role::kServer), 1);
  link.lift(0);
  EXPECT_EQ(offer(10), 1);
}

TEST_F(LinkTest, LosesFlapsAndDropsBySizeOrForBeingMulticast) {
  link.impose(0, {.outbound_loss = 0.3});
  EXPECT_NEAR(offer(10), 0.7, 0.02);
  link.lift(0);
  link.impose(1, {.since = Time(now), .flap = Flap{0.15, 0.05}, .outbound_loss = 1});
  EXPECT_NEAR(offer(10), 0.25, 0.01);
  link.lift(1);
  link.impose(2, {.mtu = wire::kMaxDatagram + 28, .multicast = false});
  EXPECT_EQ(std::pair(offer(10), offer(10, std::nullopt)), std::pair(1.0, 0.0));
  EXPECT_TRUE(hears(Role::kServer, false) && !hears(Role::kServer, true));
  link.impose(3, {.mtu = wire::kMaxDatagram + 27});
  EXPECT_TRUE(offer(10) == 0 && !hears(Role::kServer, false));
}

TEST(Line, ACleanOneOnlyDelays) {
  Line line({.delay_ms = 8}, Random(1));
  const Arrivals arrivals = line.carry(film(0ms, 64));
  ASSERT_EQ(arrivals.size(), 1);
  EXPECT_EQ(arrivals[0].at, Time(8ms));
  EXPECT_EQ(arrivals[0].datagrams, ~Mask{0});
}

TEST(Line, JittersReordersAndDuplicates) {
  Line line({.delay_ms = 1, .jitter_ms = 5, .reorder = 0.1, .duplicate = 0.2}, Random(1));
  double carried = 0;
  double late = 0;
  Seconds first_delays = 0;
  for (int batch = 0; batch < 10'000; ++batch) {
    const Arrivals arrivals = line.carry(film(0ms, 40));
    first_delays += to_seconds(arrivals[0].at);
    for (const Arrival& arrival : arrivals) {
      carried += std::popcount(arrival.datagrams);
      if (arrival.at > Time(6ms)) late += std::popcount(arrival.datagrams);
    }
  }
  EXPECT_NEAR(carried / 400'000, 1.2, 0.005);
  EXPECT_NEAR(late / 400'000, 0.1, 0.005);
  EXPECT_NEAR(first_delays / 10'000, 0.0035, 0.0001);
}

}  // namespace
}  // namespace kvod::line
