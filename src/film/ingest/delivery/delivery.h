#pragma once

#include "film/ingest/delivery/metadata.h"

namespace kvod::ingest {

// A film file, and what its sidecar says: an ADI package that names it, or else NAME.toml beside
// it.
struct Delivery {
  std::filesystem::path file;
  std::optional<Metadata> metadata;
  std::string fault;  // why it must not be ingested, if so
};

struct Deliveries {
  std::vector<Delivery> films;
  // What might have been expected among them, and why it is not.
  std::vector<std::pair<std::filesystem::path, std::string>> passed_over;
};

// Files stand for themselves, and a package for its movie. A folder stands for the films at any
// depth in it, in order of path: the packages' movies, and the files that are not hidden, have a
// film's extension, and belong to no package. A folder that has none, or cannot be read, is a
// delivery with a fault. Of one package, only the latest revision counts.
Deliveries find_films(const std::vector<std::filesystem::path>& paths);

// Looks for a film's sidecar again, as one may have come or changed since it was `found`. Throws
// Error if it now gives another licence window, or refuses the film.
void require_same_window(const std::filesystem::path& film, const std::optional<Metadata>& found);

// A sidecar of either kind. Throws Error.
Metadata read_sidecar(const std::filesystem::path& file);

}  // namespace kvod::ingest
