#include "protocol/transport/measure/cpu_meter.h"

#include <gtest/gtest.h>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr Rate kBudget = from_streams(4000);
constexpr Rate kReserved = from_streams(1000);

void run(CpuMeter& meter, int beats, Duration lag, bool has_peers = true) {
  for (; beats > 0; --beats) {
    meter.note_lag(lag);
    const Rate streams = std::min(kBudget, meter.capacity());
    if (meter.is_late()) meter.lower({streams, streams - kReserved, 1000, has_peers});
  }
}

TEST(CpuMeter, AHiccupChangesNothing) {
  CpuMeter meter;
  run(meter, 1, 500ms);
  EXPECT_FALSE(meter.is_limited());
}

TEST(CpuMeter, ALateNodeKeepsItsLeasesAndLittleMoreUntilItIsOnTime) {
  CpuMeter meter;
  run(meter, 100, 30ms);
  EXPECT_EQ(meter.capacity(), kReserved + from_streams(200));
  run(meter, 70, 0ms);
  EXPECT_FALSE(meter.is_limited());
}

TEST(CpuMeter, ASwampedNodeShedsOnlyIfItHasPeers) {
  for (const bool has_peers : {false, true}) {
    CpuMeter meter;
    run(meter, 200, 100ms, has_peers);
    EXPECT_EQ(meter.capacity() < kReserved, has_peers);
    EXPECT_GT(meter.capacity(), kReserved / 2);
  }
}

TEST(CpuMeter, ShedsMostOfItsStreamsInSecondsAndTakesThemBackEverMoreSlowly) {
  CpuMeter meter;
  for (int beat = 0; beat < 200; ++beat) meter.shed(std::min(kReserved, meter.capacity()), 50ms);
  EXPECT_EQ(meter.capacity(), kReserved / 8);
  run(meter, 100, 0ms);
  EXPECT_EQ(meter.capacity(), kReserved / 8) << "its servers may still be late";
  const auto regained_in_a_second = [&meter] {
    const Rate before = meter.capacity();
    for (int beat = 0; beat < 20; ++beat) meter.take_back();
    return meter.capacity() - before;
  };
  const Rate first = regained_in_a_second();
  EXPECT_LT(first, kReserved / 2);
  for (int second = 0; second < 5; ++second) EXPECT_LT(regained_in_a_second(), first);
  run(meter, 70, 0ms);
  EXPECT_FALSE(meter.is_limited());
}

}  // namespace
}  // namespace kvod::transport
