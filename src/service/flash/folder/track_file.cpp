#include "service/flash/folder/track_file.h"

#include "base/core/error.h"
#include "base/os/durable.h"
#include "film/media/asset_folder.h"

namespace kvod::flash {
namespace {

namespace endian = boost::endian;
namespace fs = std::filesystem;

// A file of any other version is only a copy that has to be fetched again.
constexpr std::array<char, 8> kMagic{'K', 'V', 'O', 'D', 'F', 'L', 'S', '1'};

constexpr std::uint64_t kMostBlocks = 1 << 26;
constexpr std::uint64_t kWrittenAtOnce = 1 << 20;

struct Footer {
  std::array<char, 8> magic = kMagic;
  endian::big_uint64_t title = 0;
  endian::big_uint64_t edition = 0;
  endian::big_uint32_t track = 0;
  endian::big_uint32_t blocks = 0;
  endian::big_uint64_t index_checksum = 0;
};
static_assert(sizeof(Footer) == 40);

template <typename Value>
std::span<std::uint8_t> bytes_of(std::span<Value> values) {
  return {reinterpret_cast<std::uint8_t*>(values.data()), values.size_bytes()};
}

}  // namespace

TrackIndex TrackIndex::read(const fs::path& path, TrackId id, std::uint64_t edition) {
  const media::File file(path, media::File::Mode::kRead);
  Footer footer;
  if (file.size() < sizeof footer) throw Error("it is cut short");
  const std::uint64_t index_end = file.size() - sizeof footer;
  file.read(index_end, bytes_of(std::span(&footer, 1)));
  if (footer.magic != kMagic || footer.blocks == 0 ||
      footer.blocks > std::min<std::uint64_t>(index_end / sizeof(Row), kMostBlocks)) {
    throw Error("its footer is damaged");
  }
  if (footer.title != raw(id.title) || footer.track != raw(id.track) || footer.edition != edition) {
    throw Error("it holds another film");
  }
  TrackIndex index;
  index.rows_.resize(footer.blocks);
  const std::span rows = bytes_of(std::span(index.rows_));
  file.read(index_end - rows.size(), rows);
  const auto is_sound = [](const Row& row) {
    return row.bytes >= wire::kTagBytes && row.bytes <= wire::kMaxBlockBytes;
  };
  if (media::checksum_of(rows) != footer.index_checksum ||
      !std::ranges::all_of(index.rows_, is_sound)) {
    throw Error("its index is damaged");
  }
  return index;
}

wire::BlockRef TrackIndex::read_block(const media::File& file, const wire::BlockName& name) const {
  if (name.index < 0 || name.index >= std::ssize(rows_)) return nullptr;
  const Row& row = rows_[name.index];
  const wire::Shape shape{row.bytes};
  wire::BlockRef block =
      media::AssetIndex::Entry{name, shape, row.offset, row.checksum, shape.packets()}.read(file);
  if (!block) throw Error("block {} is damaged", name.index);
  return block;
}

std::uint64_t TrackIndex::film_bytes() const {
  std::uint64_t bytes = 0;
  for (const Row& row : rows_) bytes += row.bytes - wire::kTagBytes;
  return bytes;
}

TrackWriter::TrackWriter(const fs::path& draft)
    : draft_(draft), file_(draft, media::File::Mode::kWrite) {
  file_.resize(0);
}

void TrackWriter::add(const wire::Block& block) {
  const auto index = static_cast<std::size_t>(block.name().index);
  const ByteView datagrams = block.datagrams();
  file_.write(end_, datagrams);
  if (index >= index_.rows_.size()) index_.rows_.resize(index + 1);
  index_.rows_[index] = {end_, block.shape().bytes, media::checksum_of(datagrams)};
  end_ += datagrams.size();
  // Left to itself, the kernel would save up gigabytes, and reads would queue behind them.
  const std::uint64_t whole = end_ - end_ % kWrittenAtOnce;
  if (whole == written_back_) return;
  file_.write_back(written_back_, whole - written_back_);
  written_back_ = whole;
}

TrackIndex TrackWriter::finish(const fs::path& path, TrackId id, std::uint64_t edition,
                               BlockIndex blocks) {
  index_.rows_.resize(blocks);
  if (std::ranges::any_of(index_.rows_, [](const auto& row) { return row.bytes == 0; })) {
    throw Error("{} lacks a block", draft_.string());
  }
  const std::span rows = bytes_of(std::span(index_.rows_));
  Footer footer{.title = raw(id.title),
                .edition = edition,
                .track = raw(id.track),
                .blocks = static_cast<std::uint32_t>(blocks),
                .index_checksum = media::checksum_of(rows)};
  file_.write(end_, rows);
  file_.write(end_ + rows.size(), bytes_of(std::span(&footer, 1)));
  os::move_durably(draft_, path);
  return std::move(index_);
}

std::string file_name(TrackId id) {
  return media::to_hex(id.title) + (id.track == Track::kPlay ? ".play" : ".scan");
}

std::optional<TrackId> track_named(const fs::path& file) {
  const std::optional<TitleId> title = media::title_from_hex(file.stem().string());
  for (const Track track : {Track::kPlay, Track::kScan}) {
    if (title && file.filename() == file_name({*title, track})) return TrackId{*title, track};
  }
  return std::nullopt;
}

}  // namespace kvod::flash
