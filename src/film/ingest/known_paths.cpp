#include "film/ingest/known_paths.h"

#include <sys/stat.h>

#include "base/core/unicode.h"

namespace kvod::ingest {
namespace {

template <typename Index>
std::vector<Title> titles_under(const Index& index, const typename Index::key_type& key,
                                store::Catalog& catalog) {
  std::vector<Title> titles;
  for (auto [at, end] = index.equal_range(key); at != end; ++at) {
    if (std::optional<Title> title = catalog.find(at->second)) titles.push_back(std::move(*title));
  }
  return titles;
}

}  // namespace

KnownPaths::KnownPaths(store::Catalog& catalog) {
  const Directory directory = catalog.read();
  for (const auto& [id, title] : directory.titles()) {
    by_path_.emplace(title.provenance.path, id);
    by_film_.emplace(title.viewings_id(), id);
    by_name_.emplace(canonical(title.name), id);
    for (const std::string& name : title.provenance.other_names) by_name_.emplace(name, id);
  }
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
  return titles_under(by_path_, checksum_of_path, catalog);
}

std::vector<Title> KnownPaths::titles_ever_called(const std::string& name,
                                                  store::Catalog& catalog) const {
  return titles_under(by_name_, name, catalog);
}

std::vector<Title> KnownPaths::editions_of(const Title& title, store::Catalog& catalog) const {
  return titles_under(by_film_, title.viewings_id(), catalog);
}

}  // namespace kvod::ingest
