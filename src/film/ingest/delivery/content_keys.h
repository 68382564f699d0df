#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "base/core/protection.h"

namespace kvod::ingest {

// What an operator says of a film's content keys.
struct KeyOrder {
  std::filesystem::path cpix;                // with none, kvod makes a key for trials
  std::optional<Protection::Scheme> scheme;  // with none, the file's, or else cbcs

  Protection fulfil() const;  // throws Error
};

// Reads a document of DASH-IF's Content Protection Information Exchange format. Throws Error.
Protection parse_cpix(std::string_view text, std::optional<Protection::Scheme> scheme = {});

}  // namespace kvod::ingest
