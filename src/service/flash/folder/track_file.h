#pragma once

#include <boost/endian/arithmetic.hpp>
#include <filesystem>
#include <vector>

#include "film/media/file.h"
#include "protocol/wire/block.h"
#include "service/flash/track_id.h"

// One track on flash: its blocks as they go on the wire, in the order that they came; then an
// index, and a footer. Every byte that is read is under a checksum. docs/formats.md has the layout.
namespace kvod::flash {

class TrackIndex {
 public:
  // Throws Error, saying what is wrong, unless the file is that edition of that track, whole.
  static TrackIndex read(const std::filesystem::path& path, TrackId id, std::uint64_t edition);

  // Null if there is no such block. Throws Error if the file does not have it, unharmed.
  wire::BlockRef read_block(const media::File& file, const wire::BlockName& name) const;
  std::uint64_t film_bytes() const;

 private:
  friend class TrackWriter;
  struct Row {
    boost::endian::big_uint40_t offset = 0;
    boost::endian::big_uint24_t bytes = 0;  // none: it has not been written
    boost::endian::big_uint64_t checksum = 0;
  };
  static_assert(sizeof(Row) == 16 && wire::kMaxBlockBytes < 1 << 24);

  std::vector<Row> rows_;
};

// Its calls throw Error if the drive refuses.
class TrackWriter {
 public:
  explicit TrackWriter(const std::filesystem::path& draft);

  void add(const wire::Block& block);
  // Gives the file its name, durably. Throws Error if any of the blocks is missing.
  TrackIndex finish(const std::filesystem::path& path, TrackId id, std::uint64_t edition,
                    BlockIndex blocks);
  std::uint64_t bytes() const { return end_; }

 private:
  std::filesystem::path draft_;
  media::File file_;
  std::uint64_t end_ = 0;
  std::uint64_t written_back_ = 0;  // up to here
  TrackIndex index_;
};

// "0123456789abcdef.play" or ".scan".
std::string file_name(TrackId id);
std::optional<TrackId> track_named(const std::filesystem::path& file);

}  // namespace kvod::flash
