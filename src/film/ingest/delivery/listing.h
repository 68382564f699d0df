#pragma once

#include <filesystem>
#include <map>
#include <vector>

namespace kvod::ingest {

// One folder's entries. Deliveries pass through systems that change the case of names, and their
// Unicode form, so names are compared loosely.
class Listing {
 public:
  explicit Listing(const std::filesystem::path& folder);

  static std::string loose(const std::filesystem::path& name);

  const std::error_code& error() const { return error_; }
  const std::multimap<std::string, std::filesystem::path>& entries() const { return entries_; }
  std::vector<std::filesystem::path> called(const std::string& name) const;
  // Also finds a hidden one, as rsync calls a file that is still arriving.
  std::vector<std::filesystem::path> beginning_with(const std::string& name) const;

 private:
  std::multimap<std::string, std::filesystem::path> entries_;
  std::error_code error_;
};

// The absolute path, with links to folders resolved. A link to a file keeps its own place.
std::filesystem::path place_of(const std::filesystem::path& file);

bool has_film_extension(const std::filesystem::path& file);
bool is_xml(const std::filesystem::path& file);
bool is_hidden(const std::filesystem::path& file);
// Whether a file server or an operating system keeps deleted files, snapshots or previews there.
bool is_a_systems_own(const std::filesystem::path& folder);

}  // namespace kvod::ingest
