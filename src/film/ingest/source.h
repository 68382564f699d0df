#pragma once

#include <filesystem>
#include <optional>

#include "base/core/time.h"

namespace kvod::ingest {

// What a film file's header says. Only a survey of the whole file is trusted for the rest.
struct Source {
  std::filesystem::path path;              // absolute
  std::optional<Seconds> declared_length;  // if the container records one that can be true
  std::optional<Seconds> estimated_length;
};

// Throws Error, saying why, if the file is plainly no film, or is too long.
Source probe(const std::filesystem::path& file);

}  // namespace kvod::ingest
