#pragma once

#include <set>

#include "film/ingest/delivery/adi.h"

namespace kvod::ingest {

// What tells one file from another, under whatever name. Empty if it cannot be reached.
using FileId = std::pair<std::uint64_t, std::uint64_t>;
std::optional<FileId> id_of(const std::filesystem::path& file);

// Finds each film's sidecar. A film has none only if nothing around it might be one, since it would
// otherwise go on view without its licence window.
class Sidecars {
 public:
  // Reads the packages in a file's folder and those above. Call it for every file before the rest.
  void look_around(const std::filesystem::path& file);

  // Throws Error if the film must not be ingested.
  std::optional<Metadata> of(const std::filesystem::path& film) const;

  // Whether a file in a folder stands for a film.
  bool is_film(const std::filesystem::path& file) const;
  bool is_further_movie(const std::filesystem::path& file) const;
  // A sound package's first movie, and any other file itself.
  std::filesystem::path movie_of(const std::filesystem::path& file) const;
  // The package that this file is, or is a movie of, sound or not. Empty if there is none.
  Package package_of(const std::filesystem::path& file) const;
  // Whether a sidecar names it by this path, rather than through a link.
  bool has_its_own(const std::filesystem::path& film) const;

 private:
  using Path = std::filesystem::path;

  void read_folder(const Path& folder);
  void read_package(const Path& xml, const Listing& beside);
  std::optional<Metadata> from_package(const Path& film) const;
  std::vector<Path> like_its_toml(const Path& film) const;
  std::optional<Metadata> from_toml(const Path& film) const;
  std::vector<Path> with_its_package_folders(const Path& folder) const;
  void require_none_misplaced(const Path& film, const Path& folder) const;
  void require_no_doubt(const Path& film) const;

  std::map<Path, Listing> folders_;
  std::multimap<Path, Path> package_folders_;  // such as `meta`, by the folder that they serve
  std::set<Path> near_;  // the folders of the files that were given, and their parents
  std::map<Path, Package> packages_;
  std::map<FileId, Path> by_id_;  // the packages' movies
  // These give a package's path.
  std::multimap<Path, Path> by_movie_;
  std::map<Path, Path> by_other_;
  std::map<std::string, Path> by_missing_stem_;
  std::multimap<Path, Path> doubts_by_folder_;
  std::set<Path> unknown_;  // files that may be packages or any other XML
};

}  // namespace kvod::ingest
