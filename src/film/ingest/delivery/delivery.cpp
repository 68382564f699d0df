#include "film/ingest/delivery/delivery.h"

#include <algorithm>

#include "base/core/error.h"
#include "film/ingest/delivery/sidecars.h"

namespace kvod::ingest {
namespace {

namespace fs = std::filesystem;

// A server may have such a folder beside every film, so only the first of each name is told.
void pass_over_once(const fs::path& folder, Deliveries& found) {
  const auto is_namesake = [&](const auto& other) {
    return other.first.filename() == folder.filename();
  };
  if (std::ranges::any_of(found.passed_over, is_namesake)) return;
  found.passed_over.emplace_back(folder, "folders of that name are a file server's own");
}

// What cannot be entered goes into `found`, and stops nothing else.
void list_files(const fs::path& folder, std::vector<fs::path>& files, Deliveries& found) {
  const Listing listing(folder);
  if (listing.error()) {
    found.films.push_back(
        {.file = folder, .fault = "cannot read the folder: " + listing.error().message()});
  }
  for (const auto& [name, entry] : listing.entries()) {
    if (is_hidden(entry) || name == "lost+found") continue;
    std::error_code unreachable;
    if (is_directory(entry, unreachable) && is_a_systems_own(entry)) {
      pass_over_once(entry, found);
    } else if (is_directory(symlink_status(entry, unreachable))) {
      list_files(entry, files, found);
    } else if (is_directory(entry, unreachable)) {
      found.passed_over.emplace_back(entry, "it is a link to a folder");
    } else if (unreachable && !has_film_extension(entry) && !is_xml(entry)) {
      found.passed_over.emplace_back(entry, unreachable.message());
    } else {
      files.push_back(entry);
    }
  }
}

// A package stands for its movie only if that was not listed, so packages go last.
void keep_films(std::vector<fs::path>& files, const Sidecars& sidecars, Deliveries& found) {
  std::ranges::sort(files, {}, [](const fs::path& file) { return std::pair(is_xml(file), file); });
  std::erase_if(files, [&](const fs::path& file) {
    if (!sidecars.is_further_movie(file)) return !sidecars.is_film(file);
    found.passed_over.emplace_back(file, "it is not its package's first movie");
    return true;
  });
}

Delivery deliver(const fs::path& film, const Sidecars& sidecars) {
  try {
    return {film, sidecars.of(film)};
  } catch (const std::runtime_error& error) {
    return {.file = film, .fault = error.what()};
  }
}

// Of the names that links give one file, one with a sidecar of its own speaks for those with none.
void drop_other_names(Deliveries& found, const Sidecars& sidecars) {
  std::map<std::optional<FileId>, fs::path> described;
  for (const Delivery& film : found.films) {
    if (sidecars.has_its_own(film.file)) described.emplace(id_of(film.file), film.file);
  }
  described.erase(std::nullopt);
  std::erase_if(found.films, [&](const Delivery& film) {
    const auto same = described.find(id_of(film.file));
    if (same == described.end() || sidecars.has_its_own(film.file)) return false;
    found.passed_over.emplace_back(film.file, "it is the same file as " + same->second.string());
    return true;
  });
}

// A later revision counts even if it is refused itself, as it may have withdrawn the film.
void drop_older_revisions(Deliveries& found, const Sidecars& sidecars) {
  std::map<std::string, store::Revision> latest;
  for (const Delivery& film : found.films) {
    const Metadata said = sidecars.package_of(film.file).metadata;
    if (!said.id.empty()) latest[said.id] = std::max(latest[said.id], said.revision);
  }
  std::erase_if(found.films, [&](const Delivery& film) {
    const Metadata said = sidecars.package_of(film.file).metadata;
    if (said.revision.empty() || said.revision >= latest[said.id]) return false;
    found.passed_over.emplace_back(film.file, "its package has a later revision");
    return true;
  });
}

}  // namespace

Deliveries find_films(const std::vector<fs::path>& paths) {
  // Every package is read first, as it may name a film that came under an earlier path.
  Deliveries found;
  Sidecars sidecars;
  std::vector<std::pair<fs::path, std::vector<fs::path>>> listed;
  std::error_code unreachable;
  for (const fs::path& path : paths) {
    std::vector<fs::path>& files = listed.emplace_back(path, 0).second;
    if (is_directory(path, unreachable)) {
      list_files(path, files, found);
    } else {
      files.push_back(path);
    }
    for (const fs::path& file : files) sidecars.look_around(file);
  }

  std::set<fs::path> seen;
  for (auto& [path, files] : listed) {
    if (is_directory(path, unreachable)) keep_films(files, sidecars, found);
    if (files.empty()) found.films.push_back({.file = path, .fault = "there is no film in it"});
    for (const fs::path& file : files) {
      const fs::path film = sidecars.movie_of(file);
      if (seen.insert(place_of(film)).second) found.films.push_back(deliver(film, sidecars));
    }
  }
  drop_other_names(found, sidecars);
  drop_older_revisions(found, sidecars);
  return found;
}

void require_same_window(const fs::path& film, const std::optional<Metadata>& found) {
  Sidecars sidecars;
  sidecars.look_around(film);
  const std::optional<Metadata> now = sidecars.of(film);
  // A window that is not found again may have come through a link that lies elsewhere.
  if (now && !now->window.empty() && (!found || now->window != found->window)) {
    throw Error("its licence window changed during its ingest: ingest it again");
  }
}

Metadata read_sidecar(const fs::path& file) {
  try {
    if (!is_regular_file(file)) throw Error("there is no such file");
    if (!is_xml(file)) return read_toml_sidecar(file);
    const fs::path place = place_of(file);
    const std::optional<Package> package = read_adi(place, Listing(place.parent_path()));
    if (!package) throw Error("it is not a package of ADI 1.1");
    if (!package->fault.empty()) throw Error("{}", package->fault);
    return package->metadata;
  } catch (const std::runtime_error& error) {
    throw Error("{}: {}", file.filename().string(), error.what());
  }
}

}  // namespace kvod::ingest
