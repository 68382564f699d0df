#include "service/capacity/processor_meter.h"

#include <gtest/gtest.h>

#include "base/core/random.h"

namespace kvod::capacity {
namespace {

using namespace std::chrono_literals;

class Processors : public testing::Test {
 protected:
  static ProcessorMeter::Load load_of(double work) {
    return {.work = from_streams(work), .viewers = static_cast<std::size_t>(work)};
  }
  void bear(double strain, const ProcessorMeter::Load& load, Duration length = 20s) {
    for (const Time until = now + length; now < until;) meter.note(now += 100ms, {strain}, load);
  }
  // The work grows evenly for 40 s, and each reading of the strain is up to `noise` out.
  void ramp(double to, double overhead, double full_at, double noise = 0) {
    for (int step = 1; step <= 400; ++step) {
      const double work = to * step / 400;
      const double strain = overhead + (0.95 - overhead) * work / full_at;
      bear(strain * random.between(1 - noise, 1 + noise), load_of(work), 100ms);
    }
  }
  double capacity() const { return to_streams(meter.capacity()); }

  Time now{1000s};
  Random random{1};
  ProcessorMeter meter;
};

TEST_F(Processors, LimitNothingWhileTheyAreNearlyIdleOrTheViewersAreFew) {
  bear(0.15, load_of(4000));
  EXPECT_EQ(meter.capacity(), kAmpleProcessors);
  bear(1, load_of(20));
  EXPECT_EQ(meter.capacity(), kAmpleProcessors);
  EXPECT_EQ(meter.finding(), std::nullopt);
}

TEST_F(Processors, AreMeasuredFromAThirdOfTheirCapacityWhateverWakingUpCosts) {
  for (const double overhead : {0.0, 0.1, 0.2, 0.3}) {
    meter = {};
    ramp(3000, overhead, 9000, 0.1);
    EXPECT_NEAR(capacity(), 9000, 1500) << overhead;
  }
}

TEST_F(Processors, AreNotMisjudgedAfterAHiccup) {
  ramp(3000, 0.1, 6000);
  bear(0.525, load_of(3000));
  ProcessorMeter::Load late = load_of(3000);
  late.late = true;
  bear(1, late, 4s);
  EXPECT_GT(meter.strain(), 0.9);
  bear(1, load_of(3000), 1s);
  EXPECT_NEAR(capacity(), 6000, 100);
}

TEST_F(Processors, AreNotMisjudgedAfterAPeersViewersHaveLanded) {
  ramp(3000, 0.1, 9000);
  ProcessorMeter::Load landing = load_of(6000);
  landing.rushed = true;
  bear(1, landing, 2s);
  bear(0.667, load_of(6000), 1s);
  EXPECT_NEAR(capacity(), 9000, 500);
}

TEST_F(Processors, CanDoLessWithinSecondsOfOtherWorkTakingThem) {
  ramp(3000, 0.1, 9000);
  bear(0.8, load_of(3000), 3s);
  EXPECT_LT(capacity(), 3700);
}

TEST_F(Processors, AreNotMisjudgedAfterAHiccupAsTheProcessStarts) {
  bear(1, load_of(100), 1400ms);
  EXPECT_EQ(meter.contended_capacity(), kAmpleProcessors);
}

TEST_F(Processors, DoAsMuchWhenTheirThreadsWaitForCoresThoughTheDoorAllowsForIt) {
  ramp(3000, 0.1, 9000);
  const double before = capacity();
  for (int step = 0; step < 100; ++step) meter.note(now += 100ms, {0.38, 0.62}, load_of(3000));
  EXPECT_NEAR(capacity(), before, before / 20);
  EXPECT_LT(to_streams(meter.contended_capacity()), 3000);
}

TEST_F(Processors, DoNoLessForTheStrainOfControlsThatWaitForThem) {
  ramp(3000, 0.1, 4000);
  const double before = capacity();
  ProcessorMeter::Load storm = load_of(3000);
  storm.holds_controls = true;
  bear(1, storm);
  EXPECT_GE(capacity(), before);
}

TEST_F(Processors, LetNoCrowdInDuringALull) {
  bear(0.8, load_of(100));
  const double before = capacity();
  bear(0.5, load_of(100), 2s);
  EXPECT_LT(capacity(), 1.1 * before);
}

TEST_F(Processors, AreNotHeldToTheFewViewersThatTheyHadAsACrowdCameBack) {
  ProcessorMeter::Load few = load_of(300);
  few.late = true;
  bear(1, few, 1s);
  bear(0.5, load_of(3000), 10s);
  EXPECT_GT(capacity(), 5000);
}

TEST_F(Processors, KeepWhatWasFoundWhileTheViewersAreAway) {
  meter.recall(now, from_streams(128));
  bear(0.1, {}, 2s);
  EXPECT_EQ(meter.finding(), from_streams(128));
  bear(0.1, {.work = from_streams(10), .viewers = 10, .away = from_streams(90)}, 60s);
  EXPECT_EQ(capacity(), 128);
  bear(0.1, load_of(100), 1s);
  EXPECT_EQ(meter.finding(), std::nullopt) << "they are back, and it has time to spare";
}

}  // namespace
}  // namespace kvod::capacity
