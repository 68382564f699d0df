#pragma once

extern "C" {
#include <libavutil/channel_layout.h>
}

#include <string_view>
#include <vector>

namespace kvod::ingest {

// Many files say what a track is for only in its name. Returns FFmpeg's flags of disposition.
int disposition_by_name(std::string_view name);

// The speakers that a name gives, in order, as "Left channel" and "English 5.1 C/LFE" do. Several
// count only at its end, so that a person's initials do not. "Lt/Rt" is plain stereo.
std::vector<AVChannel> speakers_by_name(std::string_view name);

}  // namespace kvod::ingest
