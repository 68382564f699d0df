#pragma once

#include <filesystem>

#include "base/core/bytes.h"
#include "base/os/descriptor.h"

namespace kvod::media {

// An open file. Every call does all that it was asked, or throws Error naming the file.
class File {
 public:
  enum class Mode {
    kRead,
    kReadUncached,  // past the page cache, for what will not soon be read again
    kWrite,         // creates the file, and keeps what it had
  };

  static constexpr std::size_t kSectorBytes = 4096;

  File(std::filesystem::path path, Mode mode);

  std::uint64_t size() const;
  void read(std::uint64_t offset, std::span<std::uint8_t> out) const;
  Bytes read(std::uint64_t offset, std::size_t bytes) const;
  // The only read that an uncached file allows. `out` lies in sectors of memory as it does in the
  // file, and the rest of its first and last sector is overwritten too.
  void read_sectors(std::uint64_t offset, std::span<std::uint8_t> out) const;
  void write(std::uint64_t offset, ByteView bytes);
  // Waits until the drive has what was written there, and frees its pages. It is not yet durable.
  void write_back(std::uint64_t offset, std::uint64_t bytes);
  void resize(std::uint64_t bytes);

 private:
  void read_at_least(std::uint64_t offset, std::span<std::uint8_t> out, std::size_t bytes) const;
  void check(bool succeeded, const char* action) const;

  std::filesystem::path path_;
  os::Descriptor descriptor_;
};

}  // namespace kvod::media
