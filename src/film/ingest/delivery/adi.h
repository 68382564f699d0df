#pragma once

#include "film/ingest/delivery/listing.h"
#include "film/ingest/delivery/metadata.h"

namespace kvod::ingest {

// A package of CableLabs' Asset Distribution Interface 1.1: one title, and the files that it names.
struct Package {
  struct Movie {
    std::filesystem::path file;  // where it should be
    std::uintmax_t bytes = 0;    // 0 if that is not given
    std::string md5;             // as in Metadata
  };

  Metadata metadata;
  std::vector<Movie> movies;                  // such as one in HD and one in SD
  std::vector<std::filesystem::path> others;  // such as a preview
  std::string fault;                          // why it cannot be used, if so
  bool is_read_through = false;               // so it names no other files than these
};

// `beside` lists its folder. Empty for XML of another kind. Throws Error if there is no telling.
std::optional<Package> read_adi(const std::filesystem::path& file, const Listing& beside);

}  // namespace kvod::ingest
