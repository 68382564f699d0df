#include "film/media/generated.h"

#include <gtest/gtest.h>

#include "base/core/error.h"
#include "film/media/frames.h"
#include "film/media/seal.h"

namespace kvod::media {
namespace {

Bytes opened(const GeneratedCatalog& catalog, const Title& title, wire::Track track,
             BlockIndex index) {
  Bytes plaintext;
  EXPECT_TRUE(unseal(title.key, *catalog.make_block({title.id, track, index}), plaintext));
  return plaintext;
}

TEST(Generated, PayloadIsTheBitRateAndEveryFrameVerifies) {
  for (const int kbps : {60, 61, 6000}) {
    const GeneratedCatalog catalog(
        {.titles = 1, .shortest = 12, .longest = 12, .bitrate_kbps = kbps, .fps = 29});
    const Title& title = catalog.titles()[0];
    std::size_t bytes = 0;
    FrameIndex next = 0;
    for (BlockIndex index = 0; index < title.timeline.blocks(); ++index) {
      const Bytes plaintext = opened(catalog, title, wire::Track::kPlay, index);
      bytes += plaintext.size();
      const Frames frames = Frames::parse(plaintext).value();
      EXPECT_EQ(frames[0].size(), 5 * frames[1].size());
      for (std::size_t i = 0; i < frames.size(); ++i, ++next) {
        EXPECT_TRUE(catalog.verify_frame(title.id, next, frames[i]));
        EXPECT_FALSE(catalog.verify_frame(title.id, next + 12, frames[i]));
      }
    }
    EXPECT_EQ(next, 12 * 29);
    EXPECT_EQ(bytes * 8, kbps * 1000 * 12);
  }
}

TEST(Generated, RatesAreDealtInTurnAndEachTitleSendsItsOwn) {
  const GeneratedCatalog catalog(
      {.titles = 4, .shortest = 12, .longest = 12, .bitrate_kbps = 100, .rates = {1, 0.35, 2.7}});
  const std::array<std::size_t, 4> kbps{100, 35, 270, 100};
  for (std::size_t rank = 0; rank < kbps.size(); ++rank) {
    const Title& title = catalog.titles()[rank];
    std::size_t bytes = 0;
    for (BlockIndex index = 0; index < title.timeline.blocks(); ++index) {
      const Bytes plaintext = opened(catalog, title, wire::Track::kPlay, index);
      bytes += plaintext.size();
      EXPECT_TRUE(catalog.verify_frame(title.id, 12 * index, Frames::parse(plaintext).value()[0]));
    }
    EXPECT_EQ(bytes * 8, kbps[rank] * 1000 * 12);
    EXPECT_DOUBLE_EQ(to_streams(title.rate) * 100, kbps[rank]);
  }
  EXPECT_THROW(GeneratedCatalog({.bitrate_kbps = 24, .rates = {1, 0.01}}), UsageError);
}

TEST(Generated, BusyScenesBorrowWhatTheyMayAndNoMore) {
  const GeneratedCatalog catalog({.titles = 1,
                                  .shortest = 48,
                                  .longest = 48,
                                  .bitrate_kbps = 200,
                                  .rates = {0.5},
                                  .borrow = 1});
  const Title& title = catalog.titles()[0];
  Seconds behind = 0;
  Seconds most = 0;
  for (BlockIndex index = 0; index < title.timeline.blocks(); ++index) {
    const auto bytes =
        static_cast<double>(opened(catalog, title, wire::Track::kPlay, index).size());
    behind = std::max(0.0, behind + bytes / bytes_per_s(100) - title.timeline.block_length());
    most = std::max(most, behind);
  }
  EXPECT_NEAR(most, 1, 0.001);
}

TEST(Generated, AScanBlockIsTheKeyFrameAndAnyChangedByteShows) {
  const GeneratedCatalog catalog({.titles = 1, .bitrate_kbps = 60});
  const Title& title = catalog.titles()[0];
  const Bytes plaintext = opened(catalog, title, wire::Track::kScan, 5);
  const Frames frames = Frames::parse(plaintext).value();
  ASSERT_EQ(frames.size(), 1);
  Bytes picture(frames[0].begin(), frames[0].end());
  EXPECT_TRUE(catalog.verify_frame(title.id, 60, picture));
  for (std::uint8_t& byte : picture) {
    byte ^= 1;
    EXPECT_FALSE(catalog.verify_frame(title.id, 60, picture));
    byte ^= 1;
  }
  EXPECT_EQ(catalog.make_block({title.id, wire::Track::kPlay, title.timeline.blocks()}), nullptr);
}

TEST(Generated, TheBitRateAndTheCountLeaveATitleAsItIs) {
  const GeneratedCatalog full({.titles = 9});
  const GeneratedCatalog thin({.titles = 5, .bitrate_kbps = 60});
  EXPECT_EQ(thin.titles()[4].name, "film-5");
  EXPECT_EQ(thin.titles()[4].id, full.titles()[4].id);
  EXPECT_EQ(thin.titles()[4].timeline, full.titles()[4].timeline);
}

TEST(Generated, RefusesImpossibleFilms) {
  EXPECT_THROW(GeneratedCatalog({.bitrate_kbps = 1}), UsageError);
  EXPECT_THROW(GeneratedCatalog({.bitrate_kbps = 100'000}), UsageError);
  EXPECT_THROW(GeneratedCatalog({.fps = 0}), UsageError);
  EXPECT_THROW(GeneratedCatalog({.shortest = 10, .longest = 5}), UsageError);
}

TEST(Frames, RefusesATableThatDoesNotDescribeItsBytes) {
  const Bytes good = Frames::pack(std::vector<Bytes>{{1, 2}, {}, {3}});
  ASSERT_EQ(Frames::parse(good).value()[2][0], 3);
  for (std::size_t size = 0; size < good.size(); ++size) {
    EXPECT_FALSE(Frames::parse(ByteView(good).first(size)));
  }
  Bytes backwards = good;
  backwards[5] = 200;
  EXPECT_FALSE(Frames::parse(backwards));
  EXPECT_FALSE(Frames::parse(Bytes(6)));
}

}  // namespace
}  // namespace kvod::media
