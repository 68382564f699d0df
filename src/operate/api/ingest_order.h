#pragma once

#include <filesystem>

#include "operate/api/fields.h"

namespace kvod::api {

using Inbox = std::vector<std::filesystem::path>;  // folders, with no links or dots in them

// What a job is asked to ingest.
struct IngestOrder {
  // Throws a Problem unless the path lies in the inbox. A relative one starts at its first folder.
  static IngestOrder read(const Fields& fields, const Inbox& inbox);

  std::filesystem::path path;
  std::vector<std::string> options;  // of `kvod ingest`, each with its value in the same word
};

}  // namespace kvod::api
