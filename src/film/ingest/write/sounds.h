#pragma once

#include "film/ingest/plan/recipe.h"

namespace kvod::ingest {

// One audio track of the asset, frame by frame.
class Sounds {
 public:
  struct Timed {
    Seconds time = 0;  // in the film
    Bytes bytes;
  };

  virtual ~Sounds() = default;
  virtual std::optional<Timed> next() = 0;  // empty at the end
};

std::unique_ptr<Sounds> make_sounds(const SoundTrack& track, const Recipe::Sound& recipe);

// Gives planar floats at 48 kHz, 1,024 samples at a time, and then null.
using SampleSource = std::function<av::Owned<AVFrame>()>;
std::unique_ptr<Sounds> encode_sounds(const Recipe::Sound& recipe, SampleSource source);

}  // namespace kvod::ingest
