#include "service/store/format/values.h"

#include <gtest/gtest.h>

#include "base/core/error.h"

namespace kvod::store {
namespace {

TEST(Values, EveryFlippedBitIsNoticed) {
  using namespace std::chrono_literals;
  const Date date(1'800'000'000s);
  ViewingRecord record{
      .grants = {{2, {33, date - 1h, date + 1s, date, SessionEnd::kQuit}}, {3, {.viewing = 34}}},
      .bookmarks = {0, 1500},
      .edits = {{1500, {date + 4s, 33, date, 5}}},
      .removals_forgotten = date + 5s};
  record.places.merge({{54321, true, Evidence::kReported},
                       2,
                       true,
                       true,
                       33,
                       date,
                       9,
                       date + 2s,
                       date + 3s,
                       date + 6s});
  record.places.merge({.place = {-7, false, Evidence::kFetched}, .screen = 2});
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
