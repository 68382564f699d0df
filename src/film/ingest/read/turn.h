#pragma once

#include <string>

#include "base/core/bytes.h"

namespace kvod::ingest {

// How to turn a picture upright, in this order.
struct Turn {
  bool transpose = false;
  bool mirror = false;
  bool flip = false;

  // What a still image's own metadata asks for.
  static Turn by_exif(ByteView image);

  // FFmpeg's filters for it, each after a comma.
  std::string filters() const;

  bool operator==(const Turn&) const = default;
};

}  // namespace kvod::ingest
