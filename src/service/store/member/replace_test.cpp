#include "service/store/member/replace.h"

#include <gtest/gtest.h>

#include "base/core/error.h"

namespace kvod::store {
namespace {

TEST(Replace, TrustsNoWaitingMembersLogWhileTheOldMemberCanStillBeAsked) {
  const MemberHealth serves{.answers = true, .guard = GuardReport{GuardReport::Data::kSound}};
  const MemberHealth waits{.guard = GuardReport{.log_entries = 100}};
  const MemberHealth gone;
  EXPECT_THROW(require_others_to_hold_all({waits, waits, waits}, 0, true), Error);
  EXPECT_THROW(require_others_to_hold_all({serves, waits, serves}, 0, true), Error);
  EXPECT_THROW(require_others_to_hold_all({gone, waits, gone}, 0, true), Error);
  EXPECT_NO_THROW(require_others_to_hold_all({waits, serves, serves}, 0, true));
  EXPECT_NO_THROW(require_others_to_hold_all({gone, waits, waits}, 0, true));
  EXPECT_NO_THROW(require_others_to_hold_all({waits, waits, waits}, 0, false));
}

}  // namespace
}  // namespace kvod::store
