#pragma once

#include "film/ingest/plan/recipe.h"

namespace kvod::ingest {

// Everything that an asset made by this recipe lacks, or has otherwise than the film's file.
Changes list_changes(const Film& film, const Recipe& recipe);

}  // namespace kvod::ingest
