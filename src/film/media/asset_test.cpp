#include "film/media/asset.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include <boost/endian/conversion.hpp>

#include "base/core/random.h"
#include "film/media/seal.h"
#include "film/media/test_support.h"

namespace kvod::media::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

const std::filesystem::path kSamples = KVOD_SOURCE_DIR "/tests/samples";
const std::filesystem::path kSample = kSamples / "version-1.asset";
constexpr TitleId kSampleTitle{0x0123456789ABCDEF};

AssetIndex read_index(const Bytes& file) {
  return AssetIndex::read([&](std::uint64_t offset, std::size_t bytes) {
    if (offset > file.size() || bytes > file.size() - offset) throw Error("cut short");
    return Bytes(file.data() + offset, file.data() + offset + bytes);
  });
}

TEST(Asset, TheStoredSampleOfVersionOneOpens) {
  const AssetIndex index = verify_asset(kSample);
  EXPECT_EQ(index.title(), kSampleTitle);
  EXPECT_EQ(index.timeline(), (Timeline{{2, 4, 1}, {.end = 6}}));
  const File file(kSample, File::Mode::kRead);
  const wire::BlockName name{kSampleTitle, wire::Track::kPlay, 2};
  const wire::BlockRef block = index.read_block(file, AssetIndex::entry_of(name));
  EXPECT_EQ(wire::read_header(block->datagram(1)).value().block, name);
  Bytes plaintext;
  ASSERT_TRUE(unseal(kKey, *block, plaintext));
  EXPECT_THAT(Frames::parse(plaintext).value()[1], ::testing::ElementsAreArray(Bytes(800, 5)));
}

TEST(Asset, IsStillWrittenAsTheStoredSampleWas) {
  const TemporaryFolder folder;
  write_asset(folder / "film", kSampleTitle, 3, 800);
  EXPECT_EQ(contents_of(folder / "film"), contents_of(kSamples / "version-2.asset"));
}

// The released program wrote this one. Its blocks are long enough to be cut differently now.
TEST(Asset, VersionOneIsReadAsTheVeryDatagramsOfVersionTwo) {
  const TemporaryFolder folder;
  write_asset(folder / "film", kSampleTitle, 2, 21'000);
  const File old_file(kSamples / "version-1-long.asset", File::Mode::kRead);
  const File new_file(folder / "film", File::Mode::kRead);
  const AssetIndex old_index = AssetIndex::read(old_file);
  const AssetIndex new_index = AssetIndex::read(new_file);
  ASSERT_LT(old_index[0].packets, new_index[0].packets);
  for (std::size_t entry = 0; entry < new_index.entries(); ++entry) {
    const wire::BlockRef block = old_index.read_block(old_file, entry);
    EXPECT_LE(block->datagram(0).size() + 28, 1460);
    EXPECT_TRUE(new_index[entry].matches(block->datagrams())) << entry;
  }

  // A copy is refilled under the index of its source, and must stay version 1.
  std::filesystem::copy_file(kSamples / "version-1-long.asset", folder / "copy");
  File copy(folder / "copy", File::Mode::kWrite);
  old_index.write(copy);
  EXPECT_EQ(contents_of(folder / "copy"), contents_of(kSamples / "version-1-long.asset"));
}

TEST(Asset, EveryChangedMissingOrExtraByteIsFound) {
  const TemporaryFolder folder;
  const std::filesystem::path path = folder / "film";
  write_asset(path, TitleId{1}, 2, 100);
  const std::uint64_t size = verify_asset(path).file_bytes();
  for (std::uint64_t offset = 0; offset < size; ++offset) {
    flip_byte(path, offset);
    EXPECT_THROW(verify_asset(path), Error) << offset;
    flip_byte(path, offset);
  }
  for (std::uint64_t cut = size + 1; cut != UINT64_MAX; --cut) {
    std::filesystem::resize_file(path, cut);
    if (cut == size) continue;
    EXPECT_THROW(verify_asset(path), Error) << cut;
  }
}

TEST(Asset, ALaterVersionIsNamed) {
  Bytes file = contents_of(kSample);
  file[11] = 3;
  EXPECT_THAT([&] { read_index(file); }, ThrowsMessage<Error>(HasSubstr("format version 3")));
}

// The checksums are put right after each mutation, so that it reaches the checks behind them.
TEST(Asset, AMutatedIndexIsRefusedOrStaysWithinItsFile) {
  constexpr std::size_t kHeader = 64;
  constexpr std::size_t kRows = 6 * 12;
  const Bytes sample = contents_of(kSample);
  int accepted = 0;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    Random random(seed);
    Bytes file = sample;
    std::uint8_t* rows = &file[file.size() - kRows];
    for (std::uint64_t changes = 1 + random.below(4); changes > 0; --changes) {
      std::uint8_t& byte =
          random.chance(0.5) ? file[random.below(kHeader)] : rows[random.below(kRows)];
      byte = random.chance(0.5) ? random.next() : 0xFF * random.below(2);
    }
    boost::endian::store_big_u64(&file[48], XXH3_64bits(rows, kRows));
    boost::endian::store_big_u64(&file[56], XXH3_64bits(file.data(), 56));
    try {
      const AssetIndex index = read_index(file);
      ASSERT_EQ(index.entries(), 2 * index.timeline().blocks()) << seed;
      ASSERT_GT(index.timeline().block_length(), 0) << seed;
      ASSERT_EQ(index.file_bytes(), file.size()) << seed;
      ++accepted;
    } catch (const Error&) {
      continue;
    }
  }
  EXPECT_THAT(accepted, ::testing::AllOf(::testing::Gt(1000), ::testing::Lt(19'000)));
}

}  // namespace
}  // namespace kvod::media::testing
