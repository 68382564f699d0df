#include "client/gateway/pressure.h"

#include <gtest/gtest.h>

namespace kvod::gateway {
namespace {

using namespace std::chrono_literals;

TEST(Pressure, FollowsTheBusiestThreadButNotOneSpike) {
  Pressure pressure;
  pressure.sample(Time(1s), {{"a", 50s}, {"b", 0s}});
  EXPECT_LT(pressure.sample(Time(2s), {{"a", 51s}, {"b", 0s}}), 0.5);
  double share = 0;
  for (int n = 1; n <= 20; ++n) {
    share = pressure.sample(Time(2s + n * 1s), {{"a", 51s + n * 100ms}, {"b", n * 900ms}});
  }
  EXPECT_NEAR(share, 0.9, 0.01);
}

TEST(Pressure, ReadsThisProcess) { EXPECT_FALSE(Pressure::read_threads().empty()); }

}  // namespace
}  // namespace kvod::gateway
