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

}  // namespace
}  // namespace kvod::transport
