#pragma once

#include "film/ingest/read/input.h"

namespace kvod::ingest {

// Throws Error if the file's header or index tells of bytes that are not there.
void require_declared_bytes(const std::filesystem::path& path, const Input& input);

// Whether it is an AVI whose writer never came back to its header, whose length then means nothing.
bool has_unfinished_header(const std::filesystem::path& path, const Input& input);

}  // namespace kvod::ingest
