#pragma once

#include "service/store/film.h"

namespace kvod::ingest {

// From such as "1080p:5000,720p:2200,360p:700", in any order, or "none". Throws UsageError.
store::Ladder parse_ladder(const std::string& text);

// Throws UsageError if a rendition would take more than any title may.
void require_within(double most_kbps, const store::Ladder& ladder);

}  // namespace kvod::ingest
