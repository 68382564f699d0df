#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/core/tracks.h"

namespace kvod::ingest {

enum class Scan : std::uint8_t { kProgressive, kTopFirst, kBottomFirst };

// What to do where a stretch of pictures is missing. Brief losses are not refused, but marked.
enum class Gaps : std::uint8_t { kRefuse, kMark, kHide };

// What the operator decides where a master is ambiguous, or is wrong about itself.
struct Choices {
  // One track of the film. The master's channels are counted from 1 through all its streams.
  struct Sound {
    std::vector<int> channels;  // mono; L R; L R C LFE Ls Rs; or those and Lrs Rrs
    std::string language;       // if empty, the language of the first channel's stream

    // From such as "1,2" or "3-8:eng". Throws UsageError.
    static Sound parse(const std::string& text);

    bool operator==(const Sound&) const = default;
  };

  std::optional<Scan> scan;
  std::vector<Sound> sound;  // if empty, the tracks that the master describes
  Gaps gaps = Gaps::kRefuse;
  std::optional<VideoCodec> codec;  // H.264 also means HD, SDR and one stream, which all boxes play
  bool any_codec = false;           // the master decides, as for a new film

  bool operator==(const Choices&) const = default;
};

}  // namespace kvod::ingest
