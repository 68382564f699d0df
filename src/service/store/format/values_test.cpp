#include "service/store/format/values.h"

#include <gtest/gtest.h>

#include "base/core/error.h"
#include "service/store/format/film.pb.h"

namespace kvod::store {
namespace {

std::string with_flip(std::string bytes, std::size_t bit) {
  bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
  return bytes;
}

// Orders to record are kept as messages, and these keep the fields that they do not know.
TEST(Values, AMessageThatIsReadAndWrittenAgainDoesNotGrow) {
  stored::Film film;
  const std::string value = versioned(film);
  parse_into(film, value);
  EXPECT_EQ(versioned(film), value);
}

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
                       Parting::kViewerLeft,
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
    const std::string flipped = with_flip(sound, bit);
    EXPECT_FALSE(is_intact(flipped)) << bit;
    EXPECT_THROW(decode_viewing(flipped), Error) << bit;
  }
}

TEST(KeyMark, ShowsEveryFlipOfTheKeyAndLeavesTheValueReadable) {
  const std::string key = "viewing/47/4711/abc";
  const std::string value = encode(TitleId{7});
  const std::string stored = toggle_key_mark(key, value);
  EXPECT_EQ(decode_name(stored), TitleId{7});  // as 3.0.0 reads it
  EXPECT_EQ(toggle_key_mark(key, stored), value);
  EXPECT_FALSE(is_misfiled(value));
  for (std::size_t bit = 0; bit < 8 * key.size(); ++bit) {
    EXPECT_TRUE(is_misfiled(toggle_key_mark(with_flip(key, bit), stored))) << bit;
  }
}

// A condition must give the very bytes that the store has, whatever they are.
TEST(KeyMark, HidesNoDamageAndCanAlwaysBePutBack) {
  const std::string stored = toggle_key_mark("key", encode(TitleId{7}));
  for (std::size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    for (const std::string& damaged : {with_flip(stored, bit), stored.substr(0, bit / 8)}) {
      const std::string read = toggle_key_mark("key", damaged);
      EXPECT_FALSE(is_intact(read)) << bit;
      EXPECT_EQ(toggle_key_mark("key", read), damaged) << bit;
    }
  }
}

}  // namespace
}  // namespace kvod::store
