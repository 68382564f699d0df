#include "operate/upkeep/unstored_grants.h"

#include <gtest/gtest.h>

namespace kvod::upkeep {
namespace {

using namespace std::chrono_literals;

constexpr store::Date kNow = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
constexpr UnstoredGrants kJustRetired{.now = kNow, .listed = kNow - 100h, .retired = kNow - 5s};

store::StoredGrant given_ago(store::Date::duration age) {
  return {.ends = kNow - age + 12h, .session_began = kNow - age};
}

TEST(UnstoredGrants, OneThatTheStoreCouldHaveHeardOfCountsForAMinute) {
  EXPECT_TRUE(kJustRetired.may_include(given_ago(59s)));
  EXPECT_FALSE(kJustRetired.may_include(given_ago(61s)));
}

TEST(UnstoredGrants, OneThatIsOlderThanTheStoreMayHavePlayed) {
  UnstoredGrants restored = kJustRetired;
  restored.store_made = kNow - 1h;
  EXPECT_TRUE(restored.may_include(given_ago(2h)));
  EXPECT_FALSE(restored.may_include(given_ago(59min)));
}

TEST(UnstoredGrants, AWitnessThatHasJustStartedLeavesAMinuteOfDoubt) {
  EXPECT_EQ(kJustRetired.in_doubt_until(20s), kNow + 40s);
  EXPECT_EQ(kJustRetired.in_doubt_until(0s), kNow + 55s) << "from the retirement";
  EXPECT_EQ(kJustRetired.in_doubt_until(60s), std::nullopt);
}

TEST(UnstoredGrants, AWitnessThatIsOlderThanTheFilmHasSeenThemAll) {
  UnstoredGrants fresh = kJustRetired;
  fresh.listed = kNow - 10s;
  fresh.store_made = kNow - 8s;
  EXPECT_EQ(fresh.in_doubt_until(11s), std::nullopt);
}

TEST(UnstoredGrants, ARestoreAndARestartOfEveryWitnessLeaveAGrantsWholeTermOfDoubt) {
  UnstoredGrants restored = kJustRetired;
  restored.store_made = kNow - 2h;
  EXPECT_EQ(restored.in_doubt_until(1h), kNow + 10h);
  EXPECT_EQ(restored.in_doubt_until(3h), kNow + 9h);
  EXPECT_EQ(restored.in_doubt_until(12h), std::nullopt);
  restored.listed = kNow - 90min;
  EXPECT_EQ(restored.in_doubt_until(1h), std::nullopt) << "the film is newer than the store";
}

}  // namespace
}  // namespace kvod::upkeep
