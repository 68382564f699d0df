#include "service/flash/folder/track_folder.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/core/error.h"
#include "base/os/test_support.h"

namespace kvod::flash {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class TrackFolderTest : public testing::Test {
 protected:
  TrackFolder restarted(int kbps = 24) { return {path, bytes_per_s(kbps), films}; }
  wire::BlockRef block(TrackId track, BlockIndex index) const {
    return films.make_block({track.title, track.track, index});
  }

  // Backwards, as a fill's streams bring blocks in any order.
  void write(TrackId track) {
    for (BlockIndex index = blocks - 1; index >= 0; --index) folder.write(*block(track, index));
    folder.finish(track, blocks);
  }

  // How many blocks it gives. Each must be the right one.
  int read_all(TrackFolder& from) const {
    int given = 0;
    for (BlockIndex index = -1; index <= blocks; ++index) {
      const wire::BlockRef read = from.read({id.title, id.track, index});
      if (!read) continue;
      EXPECT_TRUE(std::ranges::equal(read->datagrams(), block(id, index)->datagrams()));
      ++given;
    }
    return given;
  }

  const media::GeneratedCatalog films{
      {.titles = 2, .shortest = 2, .longest = 2, .bitrate_kbps = 24}};
  const TrackId id{films.titles()[0].id, Track::kPlay};
  const TrackId other{films.titles()[1].id, Track::kPlay};
  const BlockIndex blocks = films.titles()[0].timeline.blocks();
  os::testing::TemporaryFolder scratch;
  const fs::path path = scratch / "flash";
  const fs::path file = path / file_name(id);
  TrackFolder folder = restarted();
  const Drive::Survey first = folder.survey();
};

TEST_F(TrackFolderTest, AnothersFileCalledLabelIsLeftAloneAndTheWearIsKeptBesideIt) {
  const std::string notes = "12 3 2027 bought, for rack 4";
  std::ofstream(path / "label") << notes;
  folder.survey();
  folder.record({.written = from_stream_seconds(7), .owed = from_stream_seconds(5)});
  EXPECT_EQ(to_stream_seconds(restarted().survey().wear.value_or(Drive::Wear{}).written), 7);
  std::string line;
  std::getline(std::ifstream(path / "label"), line);
  EXPECT_EQ(line, notes);
}

TEST_F(TrackFolderTest, ARestartFindsWholeTracksAndTheWearAndNoDrafts) {
  write(id);
  folder.write(*block(other, 0));
  folder.record({.written = from_stream_seconds(7), .owed = from_stream_seconds(5)});
  std::ofstream(path / "notes.txt") << "not ours";
  TrackFolder again = restarted();
  const Drive::Survey survey = again.survey();
  ASSERT_THAT(survey.found, SizeIs(1));
  EXPECT_NEAR(to_stream_seconds(survey.found[0].size), 2, 0.1);
  EXPECT_EQ(
      std::tuple(to_stream_seconds(survey.wear->written), to_stream_seconds(survey.wear->owed)),
      std::tuple(7, 5));
  EXPECT_EQ(read_all(again), blocks);
  EXPECT_EQ(std::distance(fs::directory_iterator(path), {}), 3);
  EXPECT_FALSE(again.survey().wear);
}

TEST_F(TrackFolderTest, NoDamagedByteIsEverServed) {
  write(id);
  const std::uint64_t size = file_size(file);
  const Bytes sound = media::File(file, media::File::Mode::kRead).read(0, size);
  for (std::uint64_t at = 0; at < size; at += at + 140 < size ? 61 : 1) {
    Bytes damaged = sound;
    damaged[at] ^= 0x10;
    media::File(file, media::File::Mode::kWrite).write(0, damaged);
    TrackFolder again = restarted();
    again.survey();
    EXPECT_LT(read_all(again), blocks) << at;
    again.survey();
    EXPECT_FALSE(exists(file)) << at;
  }
}

TEST_F(TrackFolderTest, AnotherFilmUnderTheSameNameIsNotServed) {
  write(id);
  EXPECT_THAT(restarted(48).survey().found, IsEmpty());
  write(other);
  fs::rename(path / file_name(other), file);
  EXPECT_THAT(restarted().survey().found, IsEmpty());
}

TEST_F(TrackFolderTest, ATrackWithAHoleIsNeverWhole) {
  folder.write(*block(id, blocks - 1));
  EXPECT_THROW(folder.finish(id, blocks), Error);
  EXPECT_FALSE(folder.holds(id));
}

TEST_F(TrackFolderTest, ADriveThatComesBackKeepsItsTracksAndANewOneHasNone) {
  write(id);
  fs::rename(path, scratch / "away");
  std::ofstream(path).close();
  EXPECT_EQ(read_all(folder), 0);
  EXPECT_THROW(folder.survey(), std::runtime_error);
  fs::remove(path);
  fs::rename(scratch / "away", path);
  EXPECT_THAT(folder.survey().lost, IsEmpty());
  EXPECT_EQ(read_all(folder), blocks);

  fs::remove_all(path);
  const Drive::Survey survey = folder.survey();
  EXPECT_THAT(survey.lost, ElementsAre(id));
  EXPECT_EQ(survey.wear, Drive::Wear{});
}

}  // namespace
}  // namespace kvod::flash
