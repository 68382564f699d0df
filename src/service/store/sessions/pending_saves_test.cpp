#include "service/store/sessions/pending_saves.h"

#include <gtest/gtest.h>

namespace kvod::store {
namespace {

class PendingSavesTest : public testing::Test {
 protected:
  std::optional<PendingSaves::Done> add(const Save& save) {
    return pending.add(save, [this](Time, SaveOutcome outcome) { outcomes.push_back(outcome); });
  }

  const Save first{.viewing = {SubscriberId{1}, TitleId{1}}, .session = 7, .sequence = 1};
  PendingSaves pending;
  std::vector<SaveOutcome> outcomes;
};

TEST_F(PendingSavesTest, ARepeatGetsTheFirstOnesAnswerAndNoSooner) {
  const auto answer = add(first);
  for (std::uint64_t other = 2; other < 100; ++other) add({.viewing = {SubscriberId{other}}});
  EXPECT_FALSE(add(first));
  EXPECT_TRUE(outcomes.empty());
  answer.value()(Time{}, SaveOutcome::kOvertaken);
  EXPECT_EQ(outcomes, std::vector(2, SaveOutcome::kOvertaken));
}

TEST_F(PendingSavesTest, ASaveThatWasAnsweredOrDroppedGoesToTheStoreAgain) {
  const auto answer = add(first);
  answer.value()(Time{}, SaveOutcome::kCommitted);
  EXPECT_TRUE(add(first));
  EXPECT_TRUE(add(first));
}

TEST_F(PendingSavesTest, ASaveThatDiffersInAnythingIsNoRepeat) {
  const auto answer = add(first);
  Save admitted = first;
  admitted.grant = StoredGrant{.viewing = 1};
  EXPECT_TRUE(add(admitted));
}

}  // namespace
}  // namespace kvod::store
