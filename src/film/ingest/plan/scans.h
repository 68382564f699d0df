#pragma once

#include "film/ingest/plan/tracks.h"

namespace kvod::ingest {

// Decides which of a stream's frames are interlaced, and in which order: as the operator chose, or
// else as the master says, unless its pictures prove otherwise. Throws Error if they only cast
// doubt.
void settle_scans(Stream& stream, std::optional<Scan> chosen, Changes& changes);

}  // namespace kvod::ingest
