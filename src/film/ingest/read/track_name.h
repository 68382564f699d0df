#pragma once

extern "C" {
#include <libavutil/channel_layout.h>
}

#include <string_view>

namespace kvod::ingest {

// Many files say what a track is for only in its name. Returns FFmpeg's flags of disposition.
int disposition_by_name(std::string_view name);

// For a track of one channel whose name ends with a speaker's, such as "Ls" or "English 5.1
// Centre".
AVChannel speaker_by_name(std::string_view name);

}  // namespace kvod::ingest
