#include "service/access/gauges.h"

#include <gtest/gtest.h>

namespace kvod::access {
namespace {

TEST(SpentProcessors, StillAllowALoneNodeStartsButHardlyAnyMoreStreams) {
  const capacity::Allowance allowance = allowance_when_spent(from_streams(1000), 1000, 0);
  EXPECT_LT(to_streams(allowance.reserved), 1060);
  EXPECT_GT(to_streams(allowance.with_starts), 1100);
}

TEST(SpentProcessors, AllowANodeOfAHubNoMoreStreamsAndFewStarts) {
  const capacity::Allowance allowance = allowance_when_spent(from_streams(1000), 1000, 4);
  EXPECT_LE(to_streams(allowance.reserved), 1000);
  EXPECT_NEAR(to_streams(allowance.with_starts), 1030, 20);
}

}  // namespace
}  // namespace kvod::access
