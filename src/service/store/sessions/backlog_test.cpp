#include "service/store/sessions/backlog.h"

#include <gtest/gtest.h>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using enum Backlog::Lane;

class BacklogTest : public testing::Test {
 protected:
  void add(Backlog::Lane lane, const std::string& name, int keys, Duration at, char mark = '.') {
    const auto append = [mark](std::string& value) {
      value += mark;
      return BatchWriter::Answer();
    };
    for (int key = 0; key < keys; ++key) {
      backlog.add(lane, {name + std::to_string(key), {}, "", {append}, Time(at)});
    }
  }
  BatchWriter::Batch next_batch(Duration at, Backlog::Store store = Backlog::Store::kPrompt) {
    BatchWriter::Batch batch;
    backlog.fill(Time(at), store, batch);
    return batch;
  }

  Backlog backlog;
};

TEST_F(BacklogTest, WhatIsOwedOutlastsAnElectionAndGoesOnceOldestFirst) {
  add(kOwed, "own", 2000, 0ms, 'a');
  add(kOwed, "own", 2000, 200ms, 'b');
  add(kOthers, "copy", 2000, 1400ms);
  add(kResumes, "own", 1, 1400ms, 'c');

  BatchWriter::Batch batch = next_batch(1500ms);
  std::string value;
  for (const BatchWriter::Request& request : batch.at("own0").queue) request.change(value);
  EXPECT_EQ(value, "abc");
  EXPECT_TRUE(batch.contains("own200"));
  EXPECT_TRUE(batch.contains("copy1999"));

  for (int more = 0; more < 8; ++more) batch = next_batch(1800ms);
  EXPECT_TRUE(batch.contains("own1999"));
  EXPECT_EQ(batch.size(), Backlog::kBatchKeys);
  EXPECT_EQ(backlog.dropped(), 0);
}

TEST_F(BacklogTest, ASlowStoreIsGivenAllThatIsOwedButOnlyAShareOfTheRest) {
  add(kOwed, "own", 100, 0ms);
  add(kOthers, "copy", 2000, 0ms);
  const BatchWriter::Batch batch = next_batch(0ms, Backlog::Store::kSlow);
  EXPECT_EQ(batch.size(), 100 + Backlog::kBatchKeys / 8);
  EXPECT_TRUE(batch.contains("own99"));
  EXPECT_EQ(next_batch(0ms).size(), Backlog::kBatchKeys);
}

TEST_F(BacklogTest, RelayedSavesWaitWhileTheNodeIsBehindWithItsOwn) {
  add(kRelayed, "copy", 10, 0ms);
  add(kOwed, "own", Backlog::kBatchKeys + 1, 0ms);
  EXPECT_FALSE(next_batch(0ms).contains("copy9"));
  EXPECT_EQ(next_batch(100ms).size(), 11);
  EXPECT_TRUE(backlog.empty());
}

TEST_F(BacklogTest, ALongOutageLeavesNothingToMakeUp) {
  add(kOwed, "own", 30'000, 0s);
  EXPECT_EQ(backlog.dropped(), 10'000);
  EXPECT_TRUE(next_batch(4s).empty());
  EXPECT_TRUE(backlog.empty());
  EXPECT_EQ(backlog.dropped(), 30'000);
}

}  // namespace
}  // namespace kvod::store
