#include "film/capture/feed/spool.h"

#include <gtest/gtest-spi.h>

#include <fstream>

#include "base/os/test_support.h"
#include "film/capture/test_feed.h"

namespace kvod::capture::test {
namespace {

namespace fs = std::filesystem;

constexpr Date::duration kOwnClockIsBehind = std::chrono::seconds(7);

class ASpool : public testing::Test {
 protected:
  Spool open(const Key& key = {1}) const {
    return {spool_of(folder.path(), 7), key, to_date(kBegins), most_bytes};
  }

  // One life of a recorder.
  void hear(int from, int until, Seconds stored_until = 0) {
    Spool spool = open();
    spool.note_stored(to_date(kBegins + stored_until));
    for (int number = from; number < until; ++number) {
      const Seconds at = feed[number].at;
      if (has_the_date) {
        spool.add(to_date(kBegins + at), feed[number].bytes);
      } else {
        spool.add(to_date(kBegins + at) - kOwnClockIsBehind, feed[number].bytes,
                  Time(to_duration(at)));
      }
    }
  }

  std::vector<int> recalled(const Key& key = {1}) const {
    PictureReel reel;
    const auto use = [&](FeedPacket packet) {
      if (!packet.sound_track) reel.add(std::move(packet));
    };
    open(key).recall(use, clocks);
    std::vector<int> pictures;
    for (const Picture& picture : reel.first(kPictures)) {
      pictures.push_back(number_on(*picture.frame));
      EXPECT_NEAR(to_seconds(picture.stamp.arrival - to_date(kBegins)),
                  kCadence.time_of(pictures.back()), 0.1);
    }
    return pictures;
  }

  std::set<fs::path> pieces() const {
    std::set<fs::path> files{fs::directory_iterator(spool_of(folder.path(), 7)),
                             fs::directory_iterator()};
    std::erase_if(files, [](const fs::path& file) { return file.extension() == ".label"; });
    return files;
  }

  const os::testing::TemporaryFolder folder;
  const Feed feed = steady_feed(12);
  std::uint64_t most_bytes = Spool::kMostBytes;
  bool has_the_date = true;
  Spool::Clocks clocks;
};

TEST_F(ASpool, GivesEachRunToItsLastPictureAndNoneThatLacksItsKeyFrame) {
  hear(0, 50);
  hear(65, 100);
  std::vector<int> expected = numbers(0, 100);
  expected.erase(expected.begin() + 50, expected.begin() + 72);
  EXPECT_EQ(recalled(), expected);
  EXPECT_EQ(recalled(), expected);
  EXPECT_THAT(recalled({2}), testing::IsEmpty());
}

TEST_F(ASpool, CorrectsTheDatesOfARunThatWentByItsOwnClock) {
  hear(0, 24);
  has_the_date = false;
  hear(24, 48);
  has_the_date = true;
  hear(48, 72);
  clocks = {.own_is_behind = kOwnClockIsBehind, .boot = "a later one"};
  EXPECT_EQ(recalled(), numbers(0, 72));
  clocks = {.steady_began = to_date(kBegins)};
  EXPECT_EQ(recalled(), numbers(0, 72)) << "after the clock has been set";
}

TEST_F(ASpool, ExpectedToFailCorrectsItsDatesAfterBothARebootAndASettingOfTheClock) {
  has_the_date = false;
  hear(0, 24);
  Date last;
  open().recall([&](const FeedPacket& packet) { last = packet.arrival; }, {.boot = "a later one"});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(ms_of(last), ms_of(to_date(kBegins))), "kBegins");
}

TEST_F(ASpool, LosesOnlyThePiecesThatAreTorn) {
  hear(0, 24);
  const std::set<fs::path> torn = pieces();
  hear(24, 48);
  for (const std::uint64_t bytes : {100, 40, 3, 0}) {
    for (const fs::path& piece : torn) resize_file(piece, bytes);
    EXPECT_EQ(recalled(), numbers(24, 48));
  }
}

TEST_F(ASpool, KeepsTenSecondsBeforeWhatIsYetToBeStored) {
  hear(0, 24);
  hear(24, 48);
  hear(48, 72, 10 + kCadence.time_of(24));
  EXPECT_EQ(recalled(), numbers(24, 72));
}

TEST_F(ASpool, DropsItsOldestPiecesWhenItIsFull) {
  hear(0, 48);
  const std::set<fs::path> oldest = pieces();
  hear(48, 72);
  most_bytes = 0;
  for (const fs::path& piece : pieces()) {
    most_bytes += oldest.contains(piece) ? 0 : file_size(piece);
  }
  hear(72, 73);
  EXPECT_EQ(recalled(), numbers(48, 73));
}

TEST_F(ASpool, SaysThatItHasDroppedWhatIsYetToBeStored) {
  hear(0, 48);
  most_bytes = 1;
  Spool spool = open();
  for (int tries = 0; tries < 3000 && spool.failure().empty(); ++tries) {
    spool.add(to_date(kBegins + feed[48].at), feed[48].bytes);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_EQ(spool.failure(), "its spool is full");
}

TEST_F(ASpool, SaysWhyItCannotWrite) {
  std::ofstream(spool_of(folder.path(), 7)) << "in its way";
  Spool spool = open();
  spool.add(to_date(kBegins), feed[0].bytes);
  while (spool.failure().empty()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_THAT(spool.failure(), testing::HasSubstr("Not a directory"));
}

TEST_F(ASpool, IsErasedWithoutAnybodyElsesFiles) {
  hear(0, 24);
  const fs::path notes = spool_of(folder.path(), 7) / "notes";
  std::ofstream(notes) << "somebody's";
  erase_spools(folder.path(), [](std::uint64_t order, Duration) { return order != 7; });
  EXPECT_EQ(recalled(), numbers(0, 24));
  erase_spools(folder.path(), [](std::uint64_t order, Duration) { return order == 7; });
  EXPECT_EQ(pieces(), std::set{notes});
}

}  // namespace
}  // namespace kvod::capture::test
