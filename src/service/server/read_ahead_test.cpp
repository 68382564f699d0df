#include "service/server/read_ahead.h"

#include <gtest/gtest.h>

#include <vector>

#include "service/server/disk_meter.h"

namespace kvod::server {
namespace {

using namespace std::chrono_literals;

constexpr wire::BlockName kName{TitleId{1}, wire::Track::kPlay, 5};

class ReadAheadTest : public testing::Test, media::Shelf {
 protected:
  bool holds(TitleId /*title*/) const override { return true; }
  bool awaits(const wire::BlockName& /*name*/) const override { return !recorded; }
  void read(wire::BlockName /*name*/, std::function<void(Time, wire::BlockRef)> done) override {
    reads.push_back(std::move(done));
  }
  void finish_read() { reads.back()(now, std::make_shared<wire::Block>(kName, wire::Shape{100})); }

  Time now{1s};
  std::vector<std::function<void(Time, wire::BlockRef)>> reads;
  bool recorded = true;
  int arrivals = 0;
  transport::Counters counters;
  DiskMeter disk{1e6};
  ReadAhead blocks{*this, disk, counters, [this](Time, const wire::BlockName&) { ++arrivals; }};
};

TEST_F(ReadAheadTest, ReadsABlockOnceHoweverManyWaitAndHoweverLong) {
  blocks.expect(now, kName);
  EXPECT_FALSE(blocks.find(now, kName));
  blocks.drop_stale(now += 1min);
  EXPECT_FALSE(blocks.find(now, kName));
  finish_read();
  EXPECT_TRUE(blocks.find(now, kName));
  EXPECT_EQ(reads.size(), 1);
  EXPECT_EQ(arrivals, 1);
}

TEST_F(ReadAheadTest, ReadsABlockAgainThatLaterReadsHaveLongOvertaken) {
  blocks.expect(now, kName);
  blocks.expect(now += 5s, {kName.title, kName.track, kName.index + 1});
  finish_read();
  EXPECT_FALSE(blocks.find(now, kName));
  ASSERT_EQ(reads.size(), 3);
  finish_read();
  reads.front()(now, nullptr);
  EXPECT_TRUE(blocks.find(now, kName));
}

TEST_F(ReadAheadTest, ExercisesADiskThoughItsLatestReadHangs) {
  blocks.expect(now, kName);
  for (int beat = 0; beat < 100; ++beat) blocks.exercise(now += 50ms);
  EXPECT_EQ(reads.size(), 3);
}

TEST_F(ReadAheadTest, BadSectorsOfAFilmHoldOneMoreThreadBetweenThem) {
  const auto block = [](int after) {
    return wire::BlockName{kName.title, kName.track, kName.index + after};
  };
  constexpr int kSound = 20;
  for (int sound = 0; sound < kSound; ++sound) {
    for (const int bad : {0, 1}) EXPECT_FALSE(blocks.find(now, block(bad)));
    blocks.expect(now += 1s, block(2 + sound));
    finish_read();
  }
  EXPECT_EQ(reads.size() - kSound, 3);
}

TEST_F(ReadAheadTest, ExercisesADiskWithABlockThatItHasAnsweredFor) {
  blocks.find(now, kName);
  finish_read();
  blocks.expect(now, {kName.title, kName.track, kName.index + 1});
  blocks.drop_stale(now += 5s);
  blocks.exercise(now);
  finish_read();
  EXPECT_TRUE(blocks.find(now, kName));
}

TEST_F(ReadAheadTest, KeepsABlockUntilEachStreamThatExpectsItHasTakenIt) {
  blocks.expect(now, kName);
  blocks.expect(now, kName);
  finish_read();
  for (int stream = 0; stream < 2; ++stream) {
    blocks.drop_stale(now += 1s);
    EXPECT_TRUE(blocks.find(now, kName));
  }
  blocks.drop_stale(now += 1s);
  EXPECT_FALSE(blocks.find(now, kName));
}

TEST_F(ReadAheadTest, KeepsABlockForRepairFromWhenALateServerHasSentIt) {
  blocks.find(now, kName);
  finish_read();
  wire::BlockRef on_its_way = blocks.find(now, kName);
  blocks.drop_stale(now += 1s, 10ms);
  on_its_way.reset();
  blocks.drop_stale(now += 100ms);
  EXPECT_TRUE(blocks.find(now, kName));
}

TEST_F(ReadAheadTest, KeepsABlockForAsksThatALateServerHasYetToRead) {
  blocks.find(now, kName);
  finish_read();
  blocks.drop_stale(now += 500ms, 400ms);
  EXPECT_TRUE(blocks.find(now, kName));
  blocks.drop_stale(now += 500ms);
  EXPECT_FALSE(blocks.find(now, kName));
}

TEST_F(ReadAheadTest, ReadsABlockOnceItHasBeenRecordedAndDoesNotBlameTheDisk) {
  recorded = false;
  blocks.expect(now, kName);
  for (int beat = 0; beat < 40; ++beat) {
    blocks.drop_stale(now += 50ms);
    disk.advance(now);
  }
  EXPECT_TRUE(reads.empty());
  EXPECT_FALSE(disk.is_limited());
  recorded = true;
  blocks.drop_stale(now += 50ms);
  finish_read();
  EXPECT_EQ(arrivals, 1);
}

TEST_F(ReadAheadTest, TriesAFailedReadAgainOnlyAfterAWhile) {
  blocks.find(now, kName);
  reads.back()(now, nullptr);
  blocks.find(now, kName);
  EXPECT_EQ(reads.size(), 1);
  EXPECT_EQ(counters["read_failed"], 1);
  blocks.drop_stale(now += 1s);
  blocks.find(now, kName);
  EXPECT_EQ(reads.size(), 2);
}

}  // namespace
}  // namespace kvod::server
