#include "service/store/etcd/health.h"

#include <gmock/gmock.h>

namespace kvod::store {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string said_of_first(const std::vector<MemberHealth>& members) {
  const Troubles troubles = troubles_of(members, 0);
  return troubles.empty() ? "" : troubles.front().sentence;
}

MemberHealth serving(Seconds compaction_s = 0, std::uint64_t waiting = 0) {
  return {.answers = true,
          .guard = GuardReport{.data = GuardReport::Data::kSound,
                               .compaction_s = compaction_s,
                               .compactions_waiting = waiting}};
}

TEST(Health, SaysWhenCompactionDoesNotKeepUp) {
  EXPECT_EQ(said_of_first({serving(165)}), "");
  EXPECT_THAT(said_of_first({serving(155, 1)}), HasSubstr("does not keep up"));
  EXPECT_THAT(said_of_first({serving(446)}), HasSubstr("446 s"));
}

TEST(Health, GivesNoticeOfADiskThatFillsAndFailsOnceItIsFull) {
  MemberHealth member = serving();
  member.database_bytes = 1'000'000'000;
  member.guard->room_bytes = 2'000'000'000;
  EXPECT_EQ(said_of_first({member}), "");
  member.guard->room_bytes = 1'000'000'000;
  EXPECT_THAT(said_of_first({member}), HasSubstr("filling up, with 1000 MB free"));
  EXPECT_EQ(troubles_of({member}, 0).at(0).grade, Trouble::Grade::kNotice);
  member.guard->room_bytes = 0;
  EXPECT_THAT(said_of_first({member}), HasSubstr("disk is full"));
  EXPECT_EQ(troubles_of({member}, 0).at(0).grade, Trouble::Grade::kFault);
}

TEST(Health, AdvisesAnEmptyFolderOnlyWhileBothOthersHaveTheirLogs) {
  const MemberHealth off;
  const MemberHealth with_log{.guard = GuardReport{.waits_for = "a member", .log_entries = 9}};
  const MemberHealth emptied{.guard = GuardReport{.waits_for = "a member"}};
  EXPECT_THAT(said_of_first({off, with_log, with_log}), HasSubstr("empty folder"));
  EXPECT_THAT(said_of_first({{.number = 6}, with_log, with_log}),
              testing::AllOf(HasSubstr("`kvod store --id 6`"), HasSubstr("are then lost")));
  EXPECT_THAT(said_of_first({off, with_log, emptied}), HasSubstr("with its disk"));
  EXPECT_THAT(said_of_first({off, off, with_log}), Not(HasSubstr("empty folder")));
  EXPECT_EQ(said_of_first({off, serving(), serving()}), "down");
}

}  // namespace
}  // namespace kvod::store
