#pragma once

#include <string>
#include <string_view>

#include "base/core/time.h"

// Subtitles as the store holds them: the line "WEBVTT", and then cues.
namespace kvod::media {

// With the blank line before it. The text has no blank line of its own.
std::string webvtt_cue(Seconds start, Seconds end, std::string_view text);

// Those of a track's cues that show at some time in that span.
std::string cues_between(std::string_view webvtt, Seconds start, Seconds end);

}  // namespace kvod::media
