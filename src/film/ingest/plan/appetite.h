#pragma once

#include "film/ingest/plan/recipe.h"

namespace kvod::ingest {

// Below this, a smaller picture looks better.
double least_bits_per_pixel(VideoCodec codec);

// The recipe's encoding, held to what the master itself spent. More bits would only keep the
// master's own artefacts, and every viewer would pay for them.
Recipe::Encoding within_appetite(const Film& film, const Recipe& recipe);

}  // namespace kvod::ingest
