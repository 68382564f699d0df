#pragma once

#include <sodium/crypto_generichash.h>

#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

// A backup file: "KVODBAK" and the version byte; keys and values in turn, each after its length in
// four bytes, low byte first; an empty key; and the BLAKE2b-256 digest of all before it.
namespace kvod::store {

// Whether the path is free, or holds an archive. A writer refuses any other.
bool may_become_an_archive(const std::filesystem::path& path);

class ArchiveWriter {
 public:
  // Writes beside `path`, or what that links to, for its owner's eyes only. Nothing has that name
  // until finish().
  explicit ArchiveWriter(std::filesystem::path path);
  ArchiveWriter(const ArchiveWriter&) = delete;
  ~ArchiveWriter();

  void add(std::string_view key, std::string_view value);
  void finish();  // from then on the file survives a power cut

 private:
  void write(std::string_view bytes);
  void write_field(std::string_view field);
  void check(bool succeeded) const;

  std::filesystem::path path_;
  std::string draft_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  crypto_generichash_state digest_{};
};

// Visits each entry and returns the digest. Throws Error for a damaged file, which may show only at
// its end.
std::string read_archive(
    const std::filesystem::path& path,
    const std::function<void(const std::string& key, const std::string& value)>& visit);

}  // namespace kvod::store
