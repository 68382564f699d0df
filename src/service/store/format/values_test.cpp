#include "service/store/format/values.h"

#include <gtest/gtest.h>

#include "base/core/error.h"

namespace kvod::store {
namespace {

TEST(Values, EveryFlippedBitIsNoticed) {
  const ViewingRecord record{.epoch = 3,
                             .session = 33,
                             .frame = 54321,
                             .saved_at = std::chrono::sys_days(std::chrono::days(20'000)),
                             .bookmarks = {0, 1500}};
  const std::string sound = encode(record);
  EXPECT_EQ(decode_viewing(sound), record);
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string flipped = sound;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << bit % 8));
    EXPECT_FALSE(is_intact(flipped)) << bit;
    EXPECT_THROW(decode_viewing(flipped), Error) << bit;
  }
}

}  // namespace
}  // namespace kvod::store
