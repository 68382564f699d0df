#include "service/store/etcd/watch_cursor.h"

#include <gmock/gmock.h>

namespace kvod::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Json message(int member_has, const std::vector<int>& changes = {}) {
  Json result{{"header", {{"revision", std::to_string(member_has)}}}};
  for (const int revision : changes) {
    Json pair = one_key("stop/1");
    pair["mod_revision"] = std::to_string(revision);
    result["events"].push_back({{"kv", pair}});
  }
  return result;
}

auto of_revision(int revision) { return testing::Field(&Entry::revision, revision); }

TEST(WatchCursor, ThatIsCatchingUpIsOnlyAsFarAsItsLastChange) {
  WatchCursor cursor(10);
  Json created = message(5000);
  created["created"] = true;
  cursor.advance(created);
  EXPECT_EQ(cursor.reached(), 10);
  cursor.advance(message(5000, {11, 1010}));
  EXPECT_EQ(cursor.reached(), 1010);
  cursor.advance(message(5000));
  EXPECT_EQ(cursor.reached(), 5000);
}

TEST(WatchCursor, PassesOnEachChangeOnceAndNoneFromBeforeItsStart) {
  WatchCursor cursor(10);
  EXPECT_THAT(cursor.advance(message(9, {9})), IsEmpty());
  EXPECT_EQ(cursor.reached(), 10);
  EXPECT_THAT(cursor.advance(message(11, {10, 11, 11})),
              ElementsAre(of_revision(11), of_revision(11)));
  EXPECT_THAT(cursor.advance(message(12, {11, 11, 12})), ElementsAre(of_revision(12)));
}

TEST(WatchCursor, LosesNoChangeThatANoticeOfProgressHasOvertaken) {
  WatchCursor cursor(10);
  cursor.advance(message(12));
  EXPECT_THAT(cursor.advance(message(12, {12})), ElementsAre(of_revision(12)));
}

TEST(WatchCursor, IsResumedFromBeforeTheLatestNoticeAndOnlyInTheSameStore) {
  WatchCursor cursor(10);
  cursor.advance(message(20));
  cursor.advance(message(30));
  EXPECT_EQ(cursor.resume_after(), 20);
  cursor.advance(message(30, {29}));
  EXPECT_EQ(cursor.resume_after(), 29);
  Json of_another = message(40, {40});
  of_another["header"]["cluster_id"] = "7";
  EXPECT_THROW(cursor.advance(of_another), Error);
}

}  // namespace
}  // namespace kvod::store
