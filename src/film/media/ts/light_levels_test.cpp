#include "film/media/ts/light_levels.h"

#include <gtest/gtest.h>

#include "base/core/random.h"

namespace kvod::media::ts {
namespace {

// Mostly the bytes that start codes, escapes and the headers of SEI are made of.
Bytes awkward_bytes(Random& random, std::size_t count) {
  constexpr std::array<std::uint8_t, 13> kBytes{0, 0, 0, 0, 1, 1, 3, 4, 24, 0x4E, 137, 144, 255};
  Bytes bytes(count);
  for (std::uint8_t& byte : bytes) byte = kBytes[random.next() % kBytes.size()];
  return bytes;
}

TEST(LightLevels, ComeBackFromAPictureAndNeverReplaceItsOwn) {
  for (int seed = 1; seed <= 2000; ++seed) {
    Random random(seed);
    const LightLevels own{.content = awkward_bytes(random, 4)};
    const LightLevels others{awkward_bytes(random, 24), awkward_bytes(random, 4)};
    Bytes picture{0, 0, 0, 1, 0x44, 1, 0x80, 0, 0, 1, 0x28, 1, 0x80};
    own.put_on(picture);
    ASSERT_EQ(LightLevels::of(picture), own) << seed;
    others.put_on(picture);
    ASSERT_EQ(LightLevels::of(picture), (LightLevels{others.mastering_display, own.content}))
        << seed;
  }
}

TEST(LightLevels, AreWholeOrAbsentWhateverThePictureHolds) {
  int found = 0;
  for (int seed = 1; seed <= 50'000; ++seed) {
    Random random(seed);
    Bytes picture = awkward_bytes(random, random.next() % 60);
    picture.insert(picture.begin(), {0, 0, 1, 0x4E});
    const LightLevels levels = LightLevels::of(picture);
    ASSERT_TRUE(levels.content.empty() || levels.content.size() == 4) << seed;
    ASSERT_TRUE(levels.mastering_display.empty() || levels.mastering_display.size() == 24) << seed;
    found += levels.content.empty() ? 0 : 1;
    const Bytes before = picture;
    levels.put_on(picture);
    ASSERT_EQ(picture, before) << seed;
  }
  EXPECT_GT(found, 100);
}

}  // namespace
}  // namespace kvod::media::ts
