#pragma once

#include <chrono>
#include <filesystem>
#include <map>

#include "service/store/catalog/catalog.h"

namespace kvod::ingest {

// The titles that were made from each path, have had each name, or are editions of each film.
// Finding them reads the whole catalog, so the films of one command share them.
class KnownPaths {
 public:
  explicit KnownPaths(store::Catalog& catalog);

  // Not if the file has changed since, as another ingest may have made a title of it in between.
  bool hold_for(const std::filesystem::path& file) const;
  // As they are now.
  std::vector<Title> titles_from(std::uint64_t checksum_of_path, store::Catalog& catalog) const;
  std::vector<Title> titles_ever_called(const std::string& name, store::Catalog& catalog) const;
  std::vector<Title> editions_of(const Title& title, store::Catalog& catalog) const;

 private:
  std::chrono::system_clock::time_point read_at_ = std::chrono::system_clock::now();
  std::multimap<std::uint64_t, TitleId> by_path_;
  std::multimap<std::string, TitleId> by_name_;
  std::multimap<TitleId, TitleId> by_film_;
};

}  // namespace kvod::ingest
