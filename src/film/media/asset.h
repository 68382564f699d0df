#pragma once

#include <functional>

#include "base/core/title.h"
#include "film/media/file.h"
#include "protocol/wire/block.h"

// An asset file is a header, then each play block followed by its scan block, as they go on the
// wire, then an index. Every byte is under a checksum. docs/formats.md has the layout.
namespace kvod::media {

std::uint64_t checksum_of(ByteView bytes);

// What an asset says of itself.
class AssetIndex {
 public:
  struct Entry {
    wire::BlockName name;
    wire::Shape shape;
    std::uint64_t offset = 0;
    std::uint64_t checksum = 0;
    std::size_t packets = 0;  // as it is cut in the file, which in version 1 is not as on the wire

    std::size_t payload() const { return (shape.bytes + packets - 1) / packets; }
    std::size_t size() const { return packets * (wire::kHeaderBytes + payload()); }
    bool matches(ByteView datagrams) const;
    // Of an entry that is cut as on the wire. Null if the bytes in the file are not that block.
    wire::BlockRef read(const File& file) const;
  };
  // Returns exactly that part of a file, or throws Error.
  using Source = std::function<Bytes(std::uint64_t offset, std::size_t bytes)>;

  static constexpr std::uint32_t kVersion = 2;
  static constexpr std::size_t kHeaderBytes = 64;
  static constexpr BlockIndex kMaxBlocks = 1 << 19;  // a day and a half of the shortest

  // Both throw Error, saying what is wrong, unless the header and index are sound.
  static AssetIndex read(const Source& source);
  static AssetIndex read(const File& file);

  // Writes the header and the index into a file that has, or will have, the blocks.
  void write(File& file) const;

  TitleId title() const { return title_; }
  const Timeline& timeline() const { return timeline_; }
  std::uint64_t file_bytes() const;
  double peak_kbps() const;  // the least stream that carries its busiest second

  // Entries are numbered in the order of the file.
  std::size_t entries() const { return places_.size(); }
  Entry operator[](std::size_t entry) const;
  static std::size_t entry_of(wire::BlockName name);

  // The block as it goes on the wire. Null if the bytes in the file are not that block.
  wire::BlockRef read_block(const File& file, std::size_t entry) const;

 private:
  friend class AssetWriter;
  struct Place {
    std::uint64_t offset;
    std::uint64_t checksum;
    wire::Shape shape;
  };

  void append(wire::Shape shape, std::uint64_t checksum);
  std::uint64_t index_offset() const;

  std::uint32_t version_ = kVersion;
  TitleId title_{};
  Timeline timeline_;
  std::vector<Place> places_;
};

// Seals a film into a new asset file, which is no asset until it is finished.
class AssetWriter {
 public:
  AssetWriter(const std::filesystem::path& path, TitleId title, const Key& key);

  // The plaintexts of the next block of each track.
  void add(ByteView play, ByteView scan);
  void finish(const Timeline& timeline);

 private:
  void append(ByteView plaintext);

  File file_;
  Key key_;
  AssetIndex index_;
};

// Reads every block, and throws Error at the first fault.
AssetIndex verify_asset(const std::filesystem::path& path);

}  // namespace kvod::media
