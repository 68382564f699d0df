#pragma once

#include <filesystem>
#include <optional>

#include "film/ingest/known_paths.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {

bool was_called(const Title& title, const std::string& name);  // which must be canonical

// A film file, as the catalog knows it again.
class Master {
 public:
  explicit Master(std::filesystem::path file);

  // By this a file is known without being read through.
  const std::string& stamp() const { return stamp_; }
  std::string path() const;
  std::uint64_t checksum_of_path() const;
  // For its new title. Half of an id is a hash of the master, which is read through once, and only
  // if that is needed. The other half is random, as no two ingests make the same asset.
  TitleId id();
  bool is_source_of(const Title& title);
  bool is_new_home_of(const Title& title, store::Catalog& catalog) const;
  bool gave_its_name_to(const Title& title, const std::string& name) const;

  // Those that are `shared`, unless they may be out of date for this file.
  const KnownPaths& current(const KnownPaths* shared, store::Catalog& catalog);

  // What an earlier ingest of it under this name has become, though that is now renamed or retired.
  // One on view comes first. Unless the operator `chose` the name, a title that this file had
  // under another counts too, if there is none such.
  std::optional<Title> find_earlier_title(store::Catalog& catalog, const std::string& name,
                                          bool chose);
  // One that was made from a file with these contents, which is no longer where it was. Throws
  // Error if that cannot be told.
  std::optional<Title> find_title_from_before_a_move(store::Catalog& catalog);
  // One that was made from another file at this path, unless each film there has a name of its own.
  std::optional<Title> find_title_from_before_a_correction(store::Catalog& catalog,
                                                           const std::string& name,
                                                           const KnownPaths* paths);
  // One that had this name but has it no more, and whose master had this file name and is gone.
  // This may be its correction, in a library that has moved or is mounted elsewhere.
  std::optional<Title> find_lost_namesake(store::Catalog& catalog, const std::string& name,
                                          const KnownPaths* paths);

 private:
  std::string stem() const;
  const std::vector<Title>& titles_of_its_contents(store::Catalog& catalog);  // read once

  std::filesystem::path file_;
  std::string stamp_;
  std::optional<TitleId> id_;
  std::optional<std::vector<Title>> titles_;
  std::optional<KnownPaths> own_paths_;
};

}  // namespace kvod::ingest
