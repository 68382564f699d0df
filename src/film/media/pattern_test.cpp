#include "film/media/pattern.h"

#include <gtest/gtest.h>

#include <cstring>

#include "base/core/random.h"

namespace kvod::media {
namespace {

constexpr TitleId kTitle{12345};

// Drives keep generated films from one release to the next, so their bytes may never change.
TEST(Pattern, IsTwoCountersInTurnHoweverItIsCut) {
  Bytes frame(3 * Pattern::kLineBytes + 24);
  Pattern pattern(kTitle, 7);
  pattern.fill_next(std::span(frame).first(Pattern::kLineBytes));
  pattern.fill_next(std::span(frame).subspan(Pattern::kLineBytes));
  for (std::size_t word = 0; word < frame.size() / 8; ++word) {
    const std::uint64_t first = mix(raw(kTitle) + (word % 2 == 0 ? 7 : ~std::uint64_t{7}));
    const std::uint64_t expected = first + word / 2 * 0x9E3779B97F4A7C15;
    EXPECT_EQ(std::memcmp(&frame[8 * word], &expected, 8), 0) << word;
  }
}

TEST(Pattern, NoticesAWrongBitInAnyByteAtAnyLength) {
  for (std::size_t size = 1; size < 4 * Pattern::kLineBytes; ++size) {
    Bytes frame(size);
    Pattern(kTitle, 7).fill_next(frame);
    const Pattern pattern(kTitle, 7);
    ASSERT_TRUE(pattern.matches(frame));
    for (std::size_t at = 0; at < size; ++at) {
      frame[at] ^= 1 << at % 8;
      ASSERT_FALSE(pattern.matches(frame)) << at << " of " << size;
      frame[at] ^= 1 << at % 8;
    }
  }
}

}  // namespace
}  // namespace kvod::media
