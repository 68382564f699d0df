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

}  // namespace kvod::ingest
