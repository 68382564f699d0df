#include "service/access/damage_reports.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

// Boxes of 3.0.0 and 4.0.0 report no damage. Here they have 80 of a node's 100 sessions.
TEST(DamageReports, ExpectedToFailNameANodeWhoseEveryNewerBoxComplains) {
  DamageReports reports;
  Time now;
  for (; now < Time(30s); now += 1s) {
    for (std::uint64_t home = 1; home <= 20; ++home) reports.hear(now, SubscriberId{home}, 100);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(reports.troubles(now).empty()), "troubles");
}

}  // namespace
}  // namespace kvod::access
