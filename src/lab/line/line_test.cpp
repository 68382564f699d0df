#include "lab/line/line.h"

#include <gtest/gtest.h>

#include <bit>

namespace kvod::line {
namespace {

using namespace std::chrono_literals;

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
    const std::size_t count = 1 + round % kMaxBatch;
    Mask expected = 0;
    for (std::size_t i = 0; i < count; ++i) expected |= single.next(1) << i;
    ASSERT_EQ(batched.next(count), expected);
  }
}

TEST(Line, ACleanOneOnlyDelays) {
  Line line({.delay_ms = 8, .join_ms = 50}, Random(1));
  const Arrivals arrivals = line.carry(Time(), 64);
  ASSERT_EQ(arrivals.size(), 1);
  EXPECT_EQ(arrivals[0].at, Time(8ms));
  EXPECT_EQ(arrivals[0].datagrams, ~Mask{0});
  EXPECT_EQ(line.joined(Time()), Time(50ms));
}

TEST(Line, JittersReordersAndDuplicates) {
  Line line({.delay_ms = 1, .jitter_ms = 5, .reorder = 0.1, .duplicate = 0.2}, Random(1));
  double carried = 0;
  double late = 0;
  Seconds first_delays = 0;
  for (int batch = 0; batch < 10'000; ++batch) {
    const Arrivals arrivals = line.carry(Time(), 40);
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
