#include "service/access/flight_budget.h"

#include <gtest/gtest.h>

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

class Flights : public testing::Test {
 protected:
  static constexpr int kViewers = 4000;

  // Returns how many of these boxes are taken.
  int flee(int first, int count) {
    int taken = 0;
    for (int box = first; box < first + count; ++box) {
      const ScreenId screen{SubscriberId(box), {}};
      if (!budget.admits(now, screen)) continue;
      budget.count(now, screen, kViewers);
      ++taken;
    }
    return taken;
  }

  Time now{1000s};
  FlightBudget budget;
};

TEST_F(Flights, OfATwentiethOfTheBoxesComeToAFewASecondAndSlowNoFailover) {
  for (int second = 0; second < 10; ++second, now += 1s) flee(1, kViewers / 20);
  EXPECT_NEAR(flee(1, kViewers / 20), 10, 1);
  EXPECT_EQ(flee(10'000, kViewers), kViewers);
  EXPECT_EQ(flee(10'000, kViewers), kViewers) << "their node has failed a second time";
}

TEST_F(Flights, AreForgottenAfterAQuietMinute) {
  for (int round = 0; round < 5; ++round) flee(1, kViewers);
  budget.tidy(now += 60s);
  EXPECT_EQ(flee(1, kViewers), kViewers);
}

}  // namespace
}  // namespace kvod::access
