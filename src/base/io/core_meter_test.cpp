#include "base/io/core_meter.h"

#include <gtest/gtest.h>

namespace kvod::io {
namespace {

using namespace std::chrono_literals;

TEST(CoreMeter, AddsUpWhatEachProcessRanOnTheseCores) {
  CoreMeter meter;
  EXPECT_EQ(meter.read(Time{10s}, {{1, {5s}}, {2, {5s}}, {3, {5s}}}, 2), 0);
  EXPECT_DOUBLE_EQ(meter.read(Time{11s}, {{1, {6s}}, {2, {6s, 0.5}}, {3, {6s, 0}}}, 2), 0.75);
}

TEST(CoreMeter, LeavesOutAProcessThatItSeesForTheFirstTime) {
  CoreMeter meter;
  meter.read(Time{10s}, {{1, {5s}}, {2, {5s}}}, 2);
  EXPECT_DOUBLE_EQ(meter.read(Time{11s}, {{1, {6s}}, {2, {1s}}, {3, {60s}}}, 2), 0.5);
}

}  // namespace
}  // namespace kvod::io
