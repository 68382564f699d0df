#pragma once

#include "base/core/title.h"
#include "film/ingest/plan/film.h"

namespace kvod::ingest {

// One way to turn a film into H.264 and AAC. The asset is checked against it afterwards.
struct Recipe {
  struct Encoding {
    int frames_per_block = 0;
    double kbps = 0;
    double buffer_kbit = 0;
  };
  struct Sound {
    bool copied = false;
    int channels = 0;
    int kbps = 0;  // if it is encoded
  };

  FrameIndex frames = 0;
  PictureFormat format;
  std::optional<Encoding> encoding;  // empty if the pictures are kept as they are
  std::vector<Sound> sound;          // for each of the film's tracks
};

// Empty if the survey already shows that the pictures cannot be kept as they are.
std::optional<Recipe> copying(const Film& film, double stream_kbps);

// Aims at `share` of what the stream leaves for pictures. Throws Error if that is too little.
Recipe transcoding(const Film& film, double stream_kbps, double share);

}  // namespace kvod::ingest
