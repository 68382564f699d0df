#pragma once

#include "film/ingest/plan/recipe.h"
#include "film/media/ts/frame.h"

namespace kvod::ingest {

// The asset's pictures, one for each of its frames, in the order of decoding.
class Pictures {
 public:
  virtual ~Pictures() = default;
  virtual std::optional<media::ts::Frame> next() = 0;  // with no sound yet; empty at the end
};

// A key frame, encoded again to have about this many bytes at most.
Bytes shrink_key_frame(ByteView picture, const Recipe& recipe, double bytes);

// For a recipe that has an encoding. Each of the `parameters` ends with a colon.
av::Owned<AVCodecContext> open_encoder(const Recipe& recipe, const char* preset,
                                       std::string_view parameters = "");

// It keeps both references.
std::unique_ptr<Pictures> make_pictures(const Film& film, const Recipe& recipe);

}  // namespace kvod::ingest
