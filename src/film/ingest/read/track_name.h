#pragma once

#include <string_view>

namespace kvod::ingest {

// Many files say what a track is for only in its name. Returns FFmpeg's flags of disposition.
int disposition_by_name(std::string_view name);

}  // namespace kvod::ingest
