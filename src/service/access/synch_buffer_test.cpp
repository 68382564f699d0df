#include "service/access/synch_buffer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/core/random.h"
#include "film/media/seal.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

wire::BlockName play(BlockIndex block, std::uint64_t title = 1) {
  return {TitleId{title}, wire::Track::kPlay, block};
}

struct Rig : SynchBuffer::Readers {
  explicit Rig(Seconds budget) : buffer(from_stream_seconds(budget), *this, counters) {}

  std::vector<BlockRange> pins(Time, TitleId title, Track track) const override {
    return (track == Track::kPlay ? pinned : scan_pinned)[title];
  }
  std::vector<sharing::Reading> readings(Time, TitleId title) const override { return read[title]; }
  void evicted(Time, const wire::BlockName& name) override { lost.push_back(name.index); }

  bool put(const wire::BlockName& name, Seconds film = 1) {
    now += 20ms;
    return buffer.put(now, std::make_shared<wire::Block>(name, wire::Shape{100}),
                      from_stream_seconds(film));
  }

  Time now{1s};
  mutable std::map<TitleId, std::vector<BlockRange>> pinned;
  mutable std::map<TitleId, std::vector<BlockRange>> scan_pinned;
  mutable std::map<TitleId, std::vector<sharing::Reading>> read;
  std::vector<BlockIndex> lost;
  transport::Counters counters;
  SynchBuffer buffer;
};

TEST(SynchBuffer, HoldsABlockOnceAndCountsAPictureByItsSize) {
  Rig rig(10);
  rig.put(play(1));
  rig.put(play(1));
  rig.put({TitleId{1}, wire::Track::kScan, 1}, 0.25);
  EXPECT_EQ(to_stream_seconds(rig.buffer.held()), 1.25);
  EXPECT_TRUE(rig.buffer.holds_any(play(0), 2));
  EXPECT_FALSE(rig.buffer.holds_any(play(2), 9));
}

TEST(SynchBuffer, DropsADoubtedBlockOnlyIfItIsDamaged) {
  constexpr Key kKey{7};
  Rig rig(10);
  rig.buffer.put(rig.now, media::seal(kKey, play(1), Bytes(100)), from_stream_seconds(1));
  rig.buffer.put(rig.now, media::seal(Key{8}, play(2), Bytes(100)), from_stream_seconds(1));
  for (const BlockIndex block : {1, 2, 3, 1, 2, 3}) rig.buffer.doubt(play(block), {.key = kKey});
  EXPECT_TRUE(rig.buffer.holds(play(1)));
  EXPECT_FALSE(rig.buffer.holds(play(2)));
  EXPECT_EQ(to_stream_seconds(rig.buffer.held()), 1);
}

TEST(SynchBuffer, ABlockCountsOnceFromItsFirstPacketUntilItIsAbandoned) {
  Rig rig(2);
  rig.put(play(0));
  for (const BlockIndex block : {1, 1, 2}) {
    EXPECT_TRUE(rig.buffer.begin(rig.now, play(block), from_stream_seconds(1)));
  }
  EXPECT_FALSE(rig.buffer.holds(play(0)));
  EXPECT_FALSE(rig.buffer.begin(rig.now, play(3), from_stream_seconds(1)));
  EXPECT_TRUE(rig.put(play(1)));
  rig.buffer.abandon(play(2));
  EXPECT_EQ(to_stream_seconds(rig.buffer.held()), 1);
  EXPECT_EQ(to_stream_seconds(rig.buffer.peak()), 2);
}

TEST(SynchBuffer, TheLongestUnusedSpareMakesRoom) {
  Rig rig(3);
  rig.pinned[TitleId{1}] = {{0, 1}};
  for (const BlockIndex block : {0, 1, 2}) rig.put(play(block));
  rig.buffer.use(rig.now + 1ms, play(1));
  rig.put(play(3));
  EXPECT_TRUE(rig.buffer.holds(play(0)));
  EXPECT_TRUE(rig.buffer.holds(play(1)));
  EXPECT_FALSE(rig.buffer.holds(play(2)));
}

TEST(SynchBuffer, APictureOutlastsOlderFilmButNotFilmThatWasJustSent) {
  const wire::BlockName picture{TitleId{1}, wire::Track::kScan, 1};
  Rig rig(2);
  rig.put(picture);
  rig.put(play(1));
  rig.now += 1s;
  rig.put(play(2));
  EXPECT_TRUE(rig.buffer.holds(picture));
  rig.put(play(3));
  EXPECT_FALSE(rig.buffer.holds(picture));
  EXPECT_TRUE(rig.buffer.holds(play(2)));
}

TEST(SynchBuffer, SparesStayForRepairAndThenGo) {
  Rig rig(10);
  rig.pinned[TitleId{1}] = {{1, 2}};
  for (const BlockIndex block : {0, 1, 2}) rig.put(play(block));
  rig.buffer.tidy(rig.now + 1s);
  EXPECT_EQ(to_stream_seconds(rig.buffer.held()), 3);
  rig.buffer.tidy(rig.now + 5s);
  EXPECT_EQ(to_stream_seconds(rig.buffer.held()), 1);
  EXPECT_TRUE(rig.buffer.holds(play(1)));
}

TEST(SynchBuffer, EachTrackHasItsOwnPins) {
  Rig rig(10);
  rig.pinned[TitleId{1}] = {{0, 1}};
  rig.scan_pinned[TitleId{1}] = {{1, 2}};
  for (const BlockIndex block : {0, 1}) {
    rig.put(play(block));
    rig.put({TitleId{1}, Track::kScan, block});
  }
  rig.buffer.tidy(rig.now + 1min);
  EXPECT_EQ(to_stream_seconds(rig.buffer.held()), 2);
  EXPECT_TRUE(rig.buffer.holds(play(0)));
  EXPECT_TRUE(rig.buffer.holds({TitleId{1}, Track::kScan, 1}));
}

TEST(SynchBuffer, FindsTheOneSpareAmongManyTitles) {
  constexpr int kTitles = 450;
  for (const int unpinned : {1, 200, kTitles}) {
    Rig rig(kTitles);
    for (int title = 1; title <= kTitles; ++title) {
      if (title != unpinned) rig.pinned[TitleId(title)] = {{0, 1}};
      rig.put(play(0, title));
    }
    rig.now += 1s;
    EXPECT_TRUE(rig.put(play(1, 7)));
    EXPECT_FALSE(rig.buffer.holds(play(0, unpinned)));
  }
}

TEST(SynchBuffer, WhenAllIsPinnedWhatWillBeReadLastMakesRoom) {
  Rig rig(5);
  rig.pinned[TitleId{1}] = rig.pinned[TitleId{2}] = {{0, 100}};
  // Nobody is due to read block 10, and the last blocks in the film are the first to be read.
  rig.read[TitleId{1}] = {{{20, 22}, rig.now + 60s, 1s}, {{90, 100}, rig.now + 2s, 1s}};
  for (const BlockIndex block : {90, 91, 20, 21, 10}) rig.put(play(block));
  rig.now += 1s;
  for (const auto& name : {play(92), play(0, 2), play(93)}) EXPECT_TRUE(rig.put(name));
  EXPECT_EQ(rig.lost, (std::vector<BlockIndex>{10, 21, 20}));
  EXPECT_EQ(to_stream_seconds(rig.buffer.peak()), 5);
}

RC_GTEST_PROP(SynchBuffer, KeepsItsBudgetAndEveryPinnedBlockThatFits, (std::uint64_t seed)) {
  Random random(seed);
  Rig rig(20);
  for (int pin = 0; pin < 4; ++pin) {
    const auto from = static_cast<BlockIndex>(random.below(30));
    rig.pinned[TitleId{1 + random.below(3)}].push_back({from, from + 4});
  }
  std::vector<wire::BlockName> pinned;
  for (int step = 0; step < 400; ++step) {
    const wire::BlockName name =
        play(static_cast<BlockIndex>(random.below(40)), 1 + random.below(3));
    RC_ASSERT(rig.put(name));
    const auto covers = [&](BlockRange pin) { return pin.contains(name.index); };
    if (std::ranges::any_of(rig.pinned[name.title], covers)) pinned.push_back(name);
    if (random.chance(0.1)) rig.buffer.tidy(rig.now += 1s);
  }
  RC_ASSERT(to_stream_seconds(rig.buffer.peak()) <= 20.0);
  for (const wire::BlockName& name : pinned) RC_ASSERT(rig.buffer.holds(name));
}

}  // namespace
}  // namespace kvod::access
