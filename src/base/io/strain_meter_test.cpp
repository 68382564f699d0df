#include "base/io/strain_meter.h"

#include <gtest/gtest.h>

namespace kvod::io {
namespace {

using namespace std::chrono_literals;

double strain_of(os::ThreadTimes loop, os::ThreadTimes worker, std::size_t cores = 4,
                 double cores_used = 0.9) {
  StrainMeter meter;
  meter.read(Time{10s}, {{"1", {}}, {"2", {}}}, cores, cores_used);
  return meter.read(Time{11s}, {{"1", loop}, {"2", worker}}, cores, cores_used).with_waits();
}

TEST(StrainMeter, ReadsTheBusiestThreadWithItsWaits) {
  EXPECT_DOUBLE_EQ(strain_of({100ms, 0ms}, {900ms, 0ms}), 0.9);
  EXPECT_DOUBLE_EQ(strain_of({100ms, 200ms}, {100ms, 100ms}), 0.3);
}

TEST(StrainMeter, TakesLongWaitsForCoresThatAreNearlyFull) {
  EXPECT_DOUBLE_EQ(strain_of({100ms, 400ms}, {100ms, 300ms}), 0.8);
  EXPECT_DOUBLE_EQ(strain_of({100ms, 800ms}, {100ms, 300ms}), 1);
}

TEST(StrainMeter, TakesNoAccountOfASmallProcessesWaitsForStrangersWhileItStillSleeps) {
  EXPECT_DOUBLE_EQ(strain_of({100ms, 450ms}, {20ms, 150ms}, 4, 0.2), 0.1);
  EXPECT_DOUBLE_EQ(strain_of({100ms, 850ms}, {20ms, 150ms}, 4, 0.2), 1);
  EXPECT_DOUBLE_EQ(strain_of({400ms, 200ms}, {20ms, 150ms}, 4, 0.2), 0.6) << "it has much work";
}

TEST(StrainMeter, AddsUpThreadsThatShareACore) {
  EXPECT_DOUBLE_EQ(strain_of({400ms, 100ms}, {400ms, 100ms}, 1), 0.8);
}

TEST(StrainMeter, DoesNotBlameAProcessThatHardlyRunsForABusyMachine) {
  EXPECT_LT(strain_of({20ms, 900ms}, {10ms, 500ms}), 0.2);
}

}  // namespace
}  // namespace kvod::io
