#pragma once

#include "film/ingest/write/pictures.h"
#include "film/ingest/write/sounds.h"
#include "film/media/ts/frame.h"

namespace kvod::ingest {

// Follows a recipe, and gives each frame the sound that begins in its time.
class Framer {
 public:
  Framer(const Film& film, const Recipe& recipe);

  std::optional<media::ts::Frame> next();  // empty at the end

 private:
  struct AudioTrack {
    std::unique_ptr<Sounds> sounds;
    std::optional<Sounds::Timed> coming;
  };

  Cadence cadence_;
  FrameIndex frames_ = 0;  // so far
  std::unique_ptr<Pictures> pictures_;
  std::vector<AudioTrack> tracks_;
};

}  // namespace kvod::ingest
