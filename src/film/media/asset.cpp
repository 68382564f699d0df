#include "film/media/asset.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // the same sums with the processor's widest vectors, at twice the speed
#endif

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/core/error.h"
#include "film/media/seal.h"

namespace kvod::media {
namespace {

namespace endian = boost::endian;

constexpr std::array<char, 8> kMagic{'K', 'V', 'O', 'D', 'F', 'I', 'L', 'M'};

// Version 1 differs only in its longer datagrams, which needed an MTU of 1,500.
constexpr std::uint32_t kFirstVersion = 1;
constexpr std::size_t kFirstMaxPayload = 1424;

struct Header {
  std::array<char, 8> magic = kMagic;
  endian::big_uint32_t version = AssetIndex::kVersion;
  endian::big_int32_t frames_per_block = 0;
  endian::big_uint64_t title = 0;
  endian::big_int64_t frames = 0;
  endian::big_int32_t rate_num = 0;
  endian::big_int32_t rate_den = 0;
  endian::big_uint64_t index_offset = 0;
  endian::big_uint64_t index_checksum = 0;
  endian::big_uint64_t checksum = 0;  // of all the fields above
};
static_assert(sizeof(Header) == AssetIndex::kHeaderBytes);

struct Row {
  endian::big_uint32_t bytes = 0;
  endian::big_uint64_t checksum = 0;
};
static_assert(sizeof(Row) == 12);

std::uint64_t checksum_of(const Header& header) {
  return XXH3_64bits(&header, offsetof(Header, checksum));
}

Timeline timeline_of(const Header& header) {
  return {{header.frames_per_block, header.rate_num, header.rate_den}, {.end = header.frames}};
}

Header parse_header(const Bytes& bytes) {
  Header header;
  std::memcpy(static_cast<void*>(&header), bytes.data(), sizeof header);
  if (header.magic != kMagic) throw Error("not an asset");
  if (header.version < kFirstVersion || header.version > AssetIndex::kVersion) {
    throw Error("the asset has format version {}, and this program reads up to version {}",
                header.version.value(), AssetIndex::kVersion);
  }
  if (header.checksum != checksum_of(header)) throw Error("the asset's header is damaged");
  const Timeline timeline = timeline_of(header);
  if (header.title == 0 || !timeline.is_sound() || timeline.blocks() > AssetIndex::kMaxBlocks) {
    throw Error("the asset's header describes an impossible film");
  }
  return header;
}

wire::BlockName name_of(TitleId title, std::size_t entry) {
  return {title, static_cast<wire::Track>(entry % 2), static_cast<BlockIndex>(entry / 2)};
}

// Lays the payloads of a block of version 1 end to end again, in the wire's shorter datagrams.
wire::BlockRef recut(const AssetIndex::Entry& entry, ByteView stored) {
  auto block = std::make_shared<wire::Block>(entry.name, entry.shape);
  const std::size_t old_payload = entry.payload();
  const std::size_t new_payload = entry.shape.payload();
  std::ranges::fill(block->payload(block->count() - 1), 0);
  for (std::size_t at = 0, run = 0; at < entry.shape.bytes; at += run) {
    run = std::min(
        {old_payload - at % old_payload, new_payload - at % new_payload, entry.shape.bytes - at});
    std::copy_n(&stored[at + (at / old_payload + 1) * wire::kHeaderBytes], run,
                &block->payload(at / new_payload)[at % new_payload]);
  }
  return block;
}

wire::BlockRef read_first_version(const File& file, const AssetIndex::Entry& entry) {
  constexpr std::size_t kSector = File::kSectorBytes;
  const auto memory = std::make_unique_for_overwrite<std::uint8_t[]>(entry.size() + 3 * kSector);
  const std::size_t lead =
      kSector - reinterpret_cast<std::uintptr_t>(memory.get()) % kSector + entry.offset % kSector;
  const std::span stored(&memory[lead], entry.size());
  file.read_sectors(entry.offset, stored);
  return entry.matches(stored) ? recut(entry, stored) : nullptr;
}

}  // namespace

std::uint64_t checksum_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

wire::BlockRef AssetIndex::Entry::read(const File& file) const {
  auto block = std::make_shared<wire::Block>(wire::Block::InSectors{File::kSectorBytes, offset},
                                             name, shape);
  file.read_sectors(offset, block->datagrams());
  return matches(block->datagrams()) ? block : nullptr;
}

bool AssetIndex::Entry::matches(ByteView datagrams) const {
  return datagrams.size() == size() && checksum_of(datagrams) == checksum;
}

AssetIndex AssetIndex::read(const Source& source) {
  const Header header = parse_header(source(0, sizeof(Header)));
  AssetIndex index;
  index.version_ = header.version;
  index.title_ = TitleId{header.title.value()};
  index.timeline_ = timeline_of(header);

  const std::size_t entries = 2 * index.timeline_.blocks();
  const Bytes rows = source(header.index_offset, entries * sizeof(Row));
  if (checksum_of(rows) != header.index_checksum) throw Error("the asset's index is damaged");
  index.places_.reserve(entries);
  for (std::size_t entry = 0; entry < entries; ++entry) {
    Row row;
    std::memcpy(static_cast<void*>(&row), &rows[entry * sizeof row], sizeof row);
    if (row.bytes < wire::kTagBytes || row.bytes > wire::kMaxBlockBytes) {
      throw Error("the asset's index lists a block of {} bytes", row.bytes.value());
    }
    index.append({row.bytes}, row.checksum);
  }
  if (index.index_offset() != header.index_offset) {
    throw Error("the asset's blocks do not end where its index begins");
  }
  return index;
}

AssetIndex AssetIndex::read(const File& file) {
  AssetIndex index =
      read([&](std::uint64_t offset, std::size_t bytes) { return file.read(offset, bytes); });
  if (file.size() != index.file_bytes()) throw Error("the asset has bytes after its index");
  return index;
}

void AssetIndex::write(File& file) const {
  Bytes rows(entries() * sizeof(Row));
  for (std::size_t entry = 0; entry < entries(); ++entry) {
    const Row row{places_[entry].shape.bytes, places_[entry].checksum};
    std::memcpy(&rows[entry * sizeof row], &row, sizeof row);
  }
  Header header{.version = version_,
                .frames_per_block = timeline_.frames_per_block,
                .title = raw(title_),
                .frames = timeline_.extent.end,
                .rate_num = timeline_.rate_num,
                .rate_den = timeline_.rate_den,
                .index_offset = index_offset(),
                .index_checksum = checksum_of(rows)};
  header.checksum = checksum_of(header);
  file.resize(file_bytes());
  file.write(index_offset(), rows);
  file.write(0, {reinterpret_cast<const std::uint8_t*>(&header), sizeof header});
}

std::uint64_t AssetIndex::file_bytes() const { return index_offset() + entries() * sizeof(Row); }

double AssetIndex::peak_kbps() const {
  const auto plaintext_bytes = [this](BlockIndex block) {
    return places_[entry_of({title_, wire::Track::kPlay, block})].shape.bytes - wire::kTagBytes;
  };
  const int window = timeline_.blocks_nearest_a_second();
  std::uint64_t bytes = 0;
  std::uint64_t most = 0;
  for (BlockIndex block = 0; block < timeline_.blocks(); ++block) {
    bytes += plaintext_bytes(block);
    if (block >= window) bytes -= plaintext_bytes(block - window);
    most = std::max(most, bytes);
  }
  return static_cast<double>(most) / (window * timeline_.block_length()) / bytes_per_s(1);
}

AssetIndex::Entry AssetIndex::operator[](std::size_t entry) const {
  const Place& place = places_.at(entry);
  const std::size_t packets = version_ == kFirstVersion
                                  ? (place.shape.bytes + kFirstMaxPayload - 1) / kFirstMaxPayload
                                  : place.shape.packets();
  return {name_of(title_, entry), place.shape, place.offset, place.checksum, packets};
}

std::size_t AssetIndex::entry_of(wire::BlockName name) {
  return 2 * static_cast<std::size_t>(name.index) + raw(name.track);
}

wire::BlockRef AssetIndex::read_block(const File& file, std::size_t entry) const {
  const Entry wanted = (*this)[entry];
  return version_ == kFirstVersion ? read_first_version(file, wanted) : wanted.read(file);
}

void AssetIndex::append(wire::Shape shape, std::uint64_t checksum) {
  places_.push_back({index_offset(), checksum, shape});
}

std::uint64_t AssetIndex::index_offset() const {
  if (places_.empty()) return sizeof(Header);
  const Entry last = (*this)[entries() - 1];
  return last.offset + last.size();
}

AssetWriter::AssetWriter(const std::filesystem::path& path, TitleId title, const Key& key)
    : file_(path, File::Mode::kWrite), key_(key) {
  file_.resize(0);
  index_.title_ = title;
}

void AssetWriter::add(ByteView play, ByteView scan) {
  if (index_.entries() / 2 == AssetIndex::kMaxBlocks) {
    throw Error("the film is longer than {} blocks", AssetIndex::kMaxBlocks);
  }
  append(play);
  append(scan);
}

void AssetWriter::finish(const Timeline& timeline) {
  ensure(index_.entries() == 2 * static_cast<std::size_t>(timeline.blocks()),
         "the asset has the blocks of its timeline");
  index_.timeline_ = timeline;
  index_.write(file_);
}

void AssetWriter::append(ByteView plaintext) {
  const wire::BlockRef block = seal(key_, name_of(index_.title_, index_.entries()), plaintext);
  file_.write(index_.index_offset(), block->datagrams());
  index_.append(block->shape(), checksum_of(block->datagrams()));
}

AssetIndex verify_asset(const std::filesystem::path& path) {
  const File file(path, File::Mode::kRead);
  AssetIndex index = AssetIndex::read(file);
  for (std::size_t entry = 0; entry < index.entries(); ++entry) {
    if (!index.read_block(file, entry)) {
      throw Error("the asset's block {} is damaged", index[entry].name.index);
    }
  }
  return index;
}

}  // namespace kvod::media
