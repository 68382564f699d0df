#include "base/core/backoff.h"

#include <gtest/gtest.h>

#include <climits>
#include <set>

namespace kvod {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kBackoff{100ms, 1s};

TEST(Backoff, DoublesUpToItsLongestWait) {
  EXPECT_EQ(kBackoff.ceiling(-1), 100ms);
  EXPECT_EQ(kBackoff.ceiling(0), 100ms);
  EXPECT_EQ(kBackoff.ceiling(3), 800ms);
  EXPECT_EQ(kBackoff.ceiling(4), 1s);
  EXPECT_EQ(kBackoff.ceiling(INT_MAX), 1s);
}

TEST(Backoff, SpreadsACrowdOverTheLastQuarterOfTheWait) {
  Random random(1);
  std::set<Duration> waits;
  for (int caller = 0; caller < 1000; ++caller) waits.insert(kBackoff.wait(2, random));
  EXPECT_NEAR(to_seconds(*waits.begin()), 0.302, 0.002);
  EXPECT_NEAR(to_seconds(*waits.rbegin()), 0.398, 0.002);
}

TEST(Backoff, NeverRepeatsBeforeAnAnswerIsDue) {
  Random random(1);
  for (int repeats = 0; repeats < 1000; ++repeats) {
    ASSERT_GT(kBackoff.beyond(5s).wait(repeats % 4, random), 5s);
  }
}

}  // namespace
}  // namespace kvod
