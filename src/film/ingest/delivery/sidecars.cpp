#include "film/ingest/delivery/sidecars.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/core/error.h"
#include "film/ingest/delivery/delivery.h"

namespace kvod::ingest {
namespace {

namespace fs = std::filesystem;

fs::path target_of(const fs::path& file) {
  std::error_code unreachable;
  const fs::path target = fs::canonical(file, unreachable);
  return unreachable ? place_of(file) : target;
}

// Its own folder comes first. Anybody can write in one such as /tmp, so that counts only as its
// own.
std::vector<fs::path> folders_over(const fs::path& file) {
  std::vector<fs::path> folders;
  for (const fs::path& path : {place_of(file), fs::absolute(file), target_of(file)}) {
    for (fs::path at = path.lexically_normal(); at.has_relative_path();) {
      at = at.parent_path();
      std::error_code unreachable;
      const fs::perms mode = fs::status(at, unreachable).permissions();
      constexpr fs::perms kShared = fs::perms::sticky_bit | fs::perms::others_write;
      if (at != path.parent_path() && (mode & kShared) == kShared) break;
      if (const fs::path folder = target_of(at); std::ranges::count(folders, folder) == 0) {
        folders.push_back(folder);
      }
    }
  }
  return folders;
}

Metadata dated(Metadata metadata, const fs::path& sidecar) {
  metadata.written = std::chrono::file_clock::to_sys(last_write_time(sidecar));
  return metadata;
}

// Some providers keep a package in a folder beside its movie's.
bool is_for_packages(const fs::path& folder) {
  const std::string name = Listing::loose(folder.filename());
  return name == "meta" || name == "metadata" || name == "adi" || name == "xml";
}

}  // namespace

std::optional<FileId> id_of(const fs::path& file) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0) return std::nullopt;
  return FileId(status.st_dev, status.st_ino);
}

void Sidecars::look_around(const fs::path& file) {
  for (const fs::path& folder : folders_over(file)) read_folder(folder);
  for (const fs::path& path : {place_of(file), target_of(file)}) {
    near_.insert({path.parent_path(), path.parent_path().parent_path()});
  }
}

void Sidecars::read_folder(const fs::path& folder) {
  const auto [known, is_new] = folders_.try_emplace(folder, folder);
  if (!is_new) return;
  const Listing& listing = known->second;
  for (const auto& [name, entry] : listing.entries()) {
    std::error_code unreachable;
    if (is_for_packages(entry) && is_directory(entry, unreachable)) {
      read_folder(package_folders_.emplace(folder, target_of(entry))->second);
    } else if (is_xml(entry) && !is_hidden(entry) && !is_directory(entry, unreachable)) {
      read_package(entry, listing);
    }
  }
  if (!listing.called("adi.xml").empty()) return;
  for (const fs::path& entry : listing.beginning_with("adi.xml")) {
    if (packages_.try_emplace(entry, Package{.fault = "its name does not end in .xml"}).second) {
      doubts_by_folder_.emplace(folder, entry);
    }
  }
}

void Sidecars::read_package(const fs::path& xml, const Listing& beside) {
  std::optional<Package> read;
  try {
    read = read_adi(xml, beside);
  } catch (const std::runtime_error& error) {
    read = {.fault = error.what()};
    if (Listing::loose(xml.stem()) != "adi") unknown_.insert(xml);
  }
  if (!read) return;
  Package& package = packages_[xml] = std::move(*read);
  for (const fs::path& other : package.others) by_other_.emplace(other, xml);
  bool has_its_movies = !package.movies.empty();
  if (package.fault.empty() && !has_its_movies) {
    package.fault = "it names no movie: use `kvod titles describe`";
  }
  for (const Package::Movie& movie : package.movies) {
    if (const std::optional<FileId> id = id_of(movie.file)) {
      by_movie_.emplace(movie.file, xml);
      by_id_.emplace(*id, movie.file);
      continue;
    }
    has_its_movies = false;
    by_missing_stem_.emplace(Listing::loose(movie.file.stem()), xml);
    if (package.fault.empty() && &movie == package.movies.data()) {
      package.fault = fmt::format("its movie, {}, is missing", movie.file.filename().string());
    }
  }
  if (package.fault.empty() || (has_its_movies && package.is_read_through)) return;
  doubts_by_folder_.emplace(xml.parent_path(), xml);
}

std::optional<Metadata> Sidecars::of(const fs::path& film) const {
  const fs::path place = place_of(film);
  if (packages_.contains(place)) throw Error("{}", packages_.at(place).fault);
  // A TOML sidecar with no window describes the film, but the search for its window goes on.
  std::optional<Metadata> found;
  const auto take = [&found](const std::optional<Metadata>& next) {
    if (!found) {
      found = next;
    } else if (next) {
      found->window = next->window;
      found->protection = next->protection;
      found->movie_md5 = next->movie_md5;
      found->written = std::max(found->written, next->written);
    }
    return found;
  };
  for (const fs::path& path : {place, target_of(film)}) {
    if (const auto metadata = from_package(path)) return take(metadata);
    if (take(from_toml(path)) && !found->window.empty()) return found;
  }
  const std::optional<FileId> id = id_of(film);
  if (!id) return found;
  if (by_id_.contains(*id)) return take(from_package(by_id_.at(*id)));
  if (const auto named = by_other_.find(place); named != by_other_.end()) {
    const Package& package = packages_.at(named->second);
    if (package.fault.empty()) {
      return take(
          dated({.window = package.metadata.window, .protection = package.metadata.protection},
                named->second));
    }
    throw Error("{} names it, and {}", named->second.filename().string(), package.fault);
  }
  require_no_doubt(film);
  return found;
}

std::optional<Metadata> Sidecars::from_package(const fs::path& film) const {
  const auto [first, end] = by_movie_.equal_range(film);
  if (first == end) return std::nullopt;
  if (first->second != std::prev(end)->second) throw Error("more than one package names it");
  const Package& package = packages_.at(first->second);
  if (!package.fault.empty()) {
    throw Error("{} is its sidecar, and {}", first->second.filename().string(), package.fault);
  }
  const Package::Movie& movie = *std::ranges::find(package.movies, film, &Package::Movie::file);
  // MPEG-TS that is still arriving would pass for a shorter film.
  if (is_regular_file(film) && file_size(film) < movie.bytes) {
    throw Error("it has only {} of the {} bytes that its package gives", file_size(film),
                movie.bytes);
  }
  Metadata metadata = dated(package.metadata, first->second);
  metadata.movie_md5 = movie.md5;
  return metadata;
}

std::vector<fs::path> Sidecars::like_its_toml(const fs::path& film) const {
  const auto folder = folders_.find(film.parent_path());
  if (folder == folders_.end()) return {};
  const Listing& beside = folder->second;
  const auto is_anothers = [&](const fs::path& toml) {
    const fs::path stem = toml.stem();
    if (stem == film.stem() || stem == film.filename()) return false;
    return std::ranges::any_of(beside.beginning_with(stem), [&](const fs::path& other) {
      return has_film_extension(other) && (other.stem() == stem || other.filename() == stem);
    });
  };
  std::vector<fs::path> alike;
  for (const std::string& name : std::set{film.stem().string(), film.filename().string()}) {
    for (const fs::path& file : beside.beginning_with(name + ".toml")) {
      if (!has_film_extension(file) && !is_anothers(file)) alike.push_back(file);
    }
  }
  return alike;
}

std::optional<Metadata> Sidecars::from_toml(const fs::path& film) const {
  const auto folder = folders_.find(film.parent_path());
  if (folder != folders_.end() && folder->second.error() && id_of(film)) {
    throw Error("its folder cannot be searched for a sidecar: {}",
                folder->second.error().message());
  }
  const std::vector<fs::path> alike = like_its_toml(film);
  std::vector<fs::path> found = alike;
  std::erase_if(found, [&](const fs::path& file) {
    const std::string stem = Listing::loose(file.stem());
    return Listing::loose(file.extension()) != ".toml" ||
           (stem != Listing::loose(film.stem()) && stem != Listing::loose(film.filename()));
  });
  if (found.size() > 1) {
    throw Error("both {} and {} may be its sidecar", found[0].filename().string(),
                found[1].filename().string());
  }
  if (!found.empty()) return dated(read_sidecar(found[0]), found[0]);
  if (alike.empty()) return std::nullopt;
  throw Error("{} may be its sidecar, and is not called {}.toml", alike[0].filename().string(),
              film.stem().string());
}

std::vector<fs::path> Sidecars::with_its_package_folders(const fs::path& folder) const {
  std::vector<fs::path> folders{folder};
  for (auto [at, end] = package_folders_.equal_range(folder); at != end; ++at) {
    folders.push_back(at->second);
  }
  return folders;
}

// Looks for what has the film's name, but is not read under its ending or in its folder.
void Sidecars::require_none_misplaced(const fs::path& film, const fs::path& folder) const {
  for (const fs::path& within : with_its_package_folders(folder)) {
    const auto listed = folders_.find(within);
    if (listed == folders_.end()) continue;
    const Listing& listing = listed->second;
    for (const std::string& name : {film.stem().string(), film.filename().string()}) {
      for (const fs::path& file : listing.beginning_with(name + ".xml.")) {
        if (has_film_extension(file) || is_xml(file) || !listing.called(name + ".xml").empty()) {
          continue;
        }
        throw Error("{} may be its sidecar, and its name does not end in .xml", file.string());
      }
      const std::vector<fs::path> tomls = listing.beginning_with(name + ".toml");
      if (!tomls.empty() && within != folder && within != target_of(film).parent_path()) {
        throw Error("{} may be its sidecar, and is not beside it", tomls[0].string());
      }
    }
  }
}

void Sidecars::require_no_doubt(const fs::path& film) const {
  const auto refuse = [this](const fs::path& xml) {
    const std::string& fault = packages_.at(xml).fault;
    throw Error("{} may be its sidecar, and {}", xml.string(),
                fault.empty() ? "names a movie like it that is missing" : fault);
  };
  const auto named = by_missing_stem_.find(Listing::loose(film.stem()));
  if (named != by_missing_stem_.end()) refuse(named->second);
  for (const fs::path& folder : folders_over(film)) {
    if (near_.contains(folder)) require_none_misplaced(film, folder);
    for (const fs::path& within : with_its_package_folders(folder)) {
      for (auto [doubt, end] = doubts_by_folder_.equal_range(within); doubt != end; ++doubt) {
        // From far above, only what is surely a package, and may have named the film, counts.
        const fs::path& xml = doubt->second;
        if (near_.contains(folder) ||
            !(unknown_.contains(xml) || packages_.at(xml).is_read_through)) {
          refuse(xml);
        }
      }
    }
  }
}

bool Sidecars::is_film(const fs::path& file) const {
  const fs::path place = place_of(file);
  return by_movie_.contains(place) || packages_.contains(place) ||
         (has_film_extension(place) && !by_other_.contains(place));
}

bool Sidecars::is_further_movie(const fs::path& file) const {
  const auto [first, end] = by_movie_.equal_range(place_of(file));
  return first != end && std::all_of(first, end, [this](const auto& named) {
           return packages_.at(named.second).movies[0].file != named.first;
         });
}

fs::path Sidecars::movie_of(const fs::path& file) const {
  const auto found = packages_.find(place_of(file));
  return found == packages_.end() || !found->second.fault.empty() ? file
                                                                  : found->second.movies[0].file;
}

Package Sidecars::package_of(const fs::path& file) const {
  for (const fs::path& path : {place_of(file), target_of(file)}) {
    const auto named = by_movie_.find(path);
    const auto package = packages_.find(named == by_movie_.end() ? path : named->second);
    if (package != packages_.end()) return package->second;
  }
  return {};
}

bool Sidecars::has_its_own(const fs::path& film) const {
  const fs::path place = place_of(film);
  return by_movie_.contains(place) || !like_its_toml(place).empty();
}

}  // namespace kvod::ingest
