#pragma once

#include "film/ingest/plan/recipe.h"

namespace kvod::ingest {

// Decodes every block of a finished asset by itself, as a box that jumps to it would. Throws
// DoesNotFit unless it has the film's length, the recipe's format, the source's very pictures if
// they were copied, and all the sound of every track. `progress` is told the share that is done.
void check_asset(const std::filesystem::path& asset, const Key& key, const Film& film,
                 const Recipe& recipe, const std::function<void(double)>& progress);

}  // namespace kvod::ingest
