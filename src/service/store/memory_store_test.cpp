// The faults that a simulation can ask for. tests/store/contract_test.cpp has the guarantees.
#include "service/store/memory_store.h"

#include <gtest/gtest.h>

#include <queue>

namespace kvod::store {
namespace {

class MemoryStoreFaults : public testing::Test {
 protected:
  static constexpr Viewing kViewing{SubscriberId{1}, TitleId{1}};

  void settle() {
    for (; !tasks_.empty(); tasks_.pop()) tasks_.front()(Time{});
  }

  void save(SessionStore& client, FrameIndex frame) {
    client.save({.viewing = kViewing, .frame = frame},
                [this](Time, SaveOutcome) { answered_ = true; });
  }

  std::optional<FrameIndex> stored_frame() {
    settle();
    store_.available = true;
    store_.answer_loss = 0;
    std::optional<FrameIndex> frame;
    MemoryStore::Client client(store_);
    client.recall(kViewing, 1,
                  [&](Time, const Recalled& recalled) { frame = recalled.places.frame(); });
    settle();
    return frame;
  }

  std::queue<std::function<void(Time)>> tasks_;
  MemoryStore store_{[this](Duration, auto task) { tasks_.push(std::move(task)); }, 1};
  MemoryStore::Client client_{store_};
  bool answered_ = false;
};

TEST_F(MemoryStoreFaults, NothingCommitsFromACutOffNodeOrWithoutALeader) {
  client_.reachable = false;
  save(client_, 5);
  EXPECT_EQ(stored_frame(), std::nullopt);

  client_.reachable = true;
  store_.available = false;
  save(client_, 5);
  EXPECT_EQ(stored_frame(), std::nullopt);
  EXPECT_FALSE(answered_);
}

TEST_F(MemoryStoreFaults, ASaveMayCommitAndLoseItsAnswer) {
  store_.answer_loss = 1;
  save(client_, 5);
  EXPECT_EQ(stored_frame(), 5);
  EXPECT_FALSE(answered_);
}

TEST_F(MemoryStoreFaults, ACrashedNodesSaveCommitsUnanswered) {
  save(*std::make_unique<MemoryStore::Client>(store_), 5);
  EXPECT_EQ(stored_frame(), 5);
  EXPECT_FALSE(answered_);
}

}  // namespace
}  // namespace kvod::store
