#pragma once

#include "film/ingest/source.h"

namespace kvod::ingest {

// One way to have FFmpeg turn a source into H.264 and AAC in MPEG-TS.
struct Recipe {
  bool transcodes = false;
  FrameRate rate;
  std::optional<int> frames_per_block;  // a copy has whatever the source has
  std::vector<std::string> arguments;
};

// Empty if the start of the file already shows that its pictures cannot be kept as they are.
std::optional<Recipe> copying(const Source& source, double stream_kbps);

// Aims at `share` of what the stream leaves for pictures. Throws Error if that is too little.
Recipe transcoding(const Source& source, double stream_kbps, double share);

}  // namespace kvod::ingest
