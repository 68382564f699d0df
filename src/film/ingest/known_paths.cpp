#include "film/ingest/known_paths.h"

#include <sys/stat.h>

namespace kvod::ingest {

KnownPaths::KnownPaths(store::Catalog& catalog) {
  const Directory directory = catalog.read();
  for (const auto& [id, title] : directory.titles()) titles_.emplace(title.provenance.path, id);
}

// A copy can keep a file's date, but not the time of its last change.
bool KnownPaths::hold_for(const std::filesystem::path& file) const {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0) return false;
  const auto changed = std::chrono::seconds(status.st_ctim.tv_sec) +
                       std::chrono::nanoseconds(status.st_ctim.tv_nsec);
  return changed < read_at_.time_since_epoch();
}

std::vector<Title> KnownPaths::titles_from(std::uint64_t checksum_of_path,
                                           store::Catalog& catalog) const {
  std::vector<Title> titles;
  for (auto [at, end] = titles_.equal_range(checksum_of_path); at != end; ++at) {
    if (std::optional<Title> title = catalog.find(at->second)) titles.push_back(std::move(*title));
  }
  return titles;
}

}  // namespace kvod::ingest
