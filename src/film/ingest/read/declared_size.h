#pragma once

#include "film/ingest/read/input.h"

namespace kvod::ingest {

// Throws Error if the file's header or index tells of bytes that are not there.
void require_declared_bytes(const std::filesystem::path& path, const Input& input);

// Whether the writer of an AVI or FLV never came back to its header, whose length means nothing.
bool has_unfinished_header(const std::filesystem::path& path, const Input& input);

}  // namespace kvod::ingest
