#pragma once

#include "film/ingest/plan/recipe.h"

namespace kvod::ingest {

// The asset's pictures, one for each of its frames.
class Pictures {
 public:
  virtual ~Pictures() = default;
  virtual std::optional<Bytes> next() = 0;  // H.264 in Annex B; empty at the end
};

// It keeps both references.
std::unique_ptr<Pictures> make_pictures(const Film& film, const Recipe& recipe);

}  // namespace kvod::ingest
