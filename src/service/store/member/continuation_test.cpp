#include "service/store/member/continuation.h"

#include <gtest/gtest.h>

namespace kvod::store {
namespace {

Continuation after_ten(std::initializer_list<LogEnd> entries) {
  Continuation log({0, 10});
  for (const LogEnd& entry : entries) log.add_entry(entry);
  return log;
}

TEST(Continuation, ALaterEntryOverridesAllFromItsIndexOn) {
  const Continuation log = after_ten({{2, 10}, {2, 11}, {2, 12}, {2, 13}, {3, 12}});
  EXPECT_EQ(log.end(), (LogEnd{3, 12}));
  EXPECT_TRUE(log.is_whole(12));
}

TEST(Continuation, AMissingEntryBreaksIt) {
  EXPECT_FALSE(after_ten({{2, 12}}).is_whole(12));
  EXPECT_FALSE(after_ten({{2, 11}, {2, 13}}).is_whole(11));
}

TEST(Continuation, EntriesThatASnapshotReplacedDoNotBridgeIt) {
  Continuation log = after_ten({{2, 11}, {2, 12}});
  log.add_snapshot({2, 11});
  EXPECT_TRUE(log.is_whole(12));
  log.add_snapshot({3, 12});
  EXPECT_TRUE(log.is_whole(11));
  log.add_entry({3, 13});
  EXPECT_FALSE(log.is_whole(13));
}

TEST(Continuation, FromASnapshotItLeavesOutWhatThatReplaced) {
  Continuation log({3, 12});
  EXPECT_FALSE(log.add_entry({3, 12}));
  EXPECT_FALSE(log.add_entry({2, 13}));
  EXPECT_EQ(log.end(), (LogEnd{3, 12}));
  EXPECT_TRUE(log.add_entry({3, 13}));
}

}  // namespace
}  // namespace kvod::store
