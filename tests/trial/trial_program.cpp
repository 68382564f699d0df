#include "base/core/program.h"

// Linked beside kvod's own objects, this makes them a next release, which has the trial level.
namespace kvod {

std::string_view program_release() { return KVOD_VERSION "+trial"; }
LevelRange supported_levels() { return {Level::kFirst, Level::kTrial}; }

}  // namespace kvod
