#pragma once

#include "film/ingest/read/input.h"

namespace kvod::ingest {

// FFmpeg keeps to the first codec that MPEG-TS names for a PID, and so loses all that follows a
// change. This cuts the file before each table that makes one. Any other file is a single part.
std::vector<Part> split_where_codecs_change(const std::filesystem::path& file);

}  // namespace kvod::ingest
