#include "service/store/etcd/verdicts.h"

#include <gtest/gtest.h>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Data = GuardReport::Data;

TEST(Verdicts, OneClientAtATimeAsksAnUncheckedMemberAndLessOftenIfItIsSlow) {
  constexpr Address kMember{1, 7400};
  const Time start = Time{} + 1h;
  Verdicts verdicts;
  EXPECT_TRUE(verdicts.may_ask(kMember, start, 1s));
  verdicts.note(kMember, {start, Data::kUnchecked}, start + 50ms);
  EXPECT_FALSE(verdicts.may_ask(kMember, start + 400ms, 1s));
  EXPECT_TRUE(verdicts.may_ask(kMember, start + 600ms, 1s));
  EXPECT_FALSE(verdicts.may_ask(kMember, start + 601ms, 1s));

  verdicts.note(kMember, {start + 600ms, Data::kSound}, start + 602ms);
  verdicts.note(kMember, {start, Data::kUnchecked}, start + 603ms);  // late
  EXPECT_EQ(verdicts.of(kMember).data, Data::kSound);
  for (int client = 0; client < 2; ++client) {
    EXPECT_TRUE(verdicts.may_ask(kMember, start + 604ms, 1s));
  }
}

}  // namespace
}  // namespace kvod::store
