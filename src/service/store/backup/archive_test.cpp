#include "service/store/backup/archive.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <map>

#include "base/core/error.h"
#include "base/os/test_support.h"
#include "service/store/backup/backup.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/migrations/copies.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Written by version 1.0.0, and never to be written again: it stands for operators' stored data.
const fs::path kSample = fs::path(KVOD_SOURCE_DIR) / "src/service/store/backup/version-1.sample";

TEST(Sample, KeysAndValuesOfVersionOneStillOpen) {
  EXPECT_EQ(verify_backup(kSample), (BackupContents{.titles = 2, .positions = 1, .bookmarks = 3}));
  std::map<std::string, std::string> entries;
  read_archive(kSample, [&](const auto& key, const auto& value) {
    entries[key] = migrate_value(key, value);
  });

  const ViewingRecord viewing =
      decode_viewing(entries.at(keys::of(Viewing{SubscriberId{4711}, TitleId{0xABC}})));
  EXPECT_EQ(viewing.places.frame(), 54321);
  EXPECT_EQ(viewing.bookmarks, (std::vector<FrameIndex>{0, 1500, 170000}));
  EXPECT_TRUE(viewing.recall(0).grant.value().is_open());
  std::erase_if(entries,
                [](const auto& entry) { return entry.first.starts_with(keys::kViewings); });
  const std::map<TitleId, Title> titles = CatalogState::of_copy(entries).titles();
  const Title& title = titles.at(TitleId{0xABC});
  EXPECT_EQ(title.name, "Amélie");
  EXPECT_EQ(title.timeline, (Timeline{{12, 25, 1}, {.end = 180000}}));
  EXPECT_EQ(title.key, (Key{1, 2, 3}));
  EXPECT_THAT(title.audio_tracks, ElementsAre("fra", "eng"));
  EXPECT_TRUE(titles.at(TitleId{0xDEF}).retired);
}

class Archive : public testing::Test {
 protected:
  void verify(const std::string& bytes) const {
    std::ofstream(file_) << bytes;
    verify_backup(file_);
  }

  os::testing::TemporaryFolder temporary_;
  fs::path folder_ = temporary_.path();
  fs::path file_ = folder_ / "backup";
};

TEST_F(Archive, EveryChangedByteAndEveryWrongLengthIsRefused) {
  std::ifstream sample(kSample);
  const std::string sound(std::istreambuf_iterator<char>(sample), {});
  verify(sound);
  EXPECT_THROW(verify(sound + "\n"), Error);
  for (std::size_t at = 0; at < sound.size(); ++at) {
    std::string changed = sound;
    changed[at] ^= 0x40;
    EXPECT_THROW(verify(changed), Error) << at;
    EXPECT_THROW(verify(sound.substr(0, at)), Error) << at;
  }
}

TEST_F(Archive, AValueOfALaterVersionIsRefusedByName) {
  ArchiveWriter writer(file_);
  writer.add(keys::of(Viewing{}), "\x03");
  writer.finish();
  EXPECT_THAT([&] { verify_backup(file_); }, ThrowsMessage<Error>(HasSubstr("format version 3")));
}

TEST_F(Archive, AnUnfinishedOneLeavesTheLastInPlace) {
  fs::copy(kSample, file_);
  ArchiveWriter(file_).add("key", "value");
  EXPECT_EQ(verify_backup(file_).titles, 2);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder_), {}), 1);
}

}  // namespace
}  // namespace kvod::store
