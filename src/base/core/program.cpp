#include "base/core/program.h"

namespace kvod {

// These are weak, so that tests make the next release by linking one more object.
[[gnu::weak]] std::string_view program_release() { return KVOD_VERSION; }
[[gnu::weak]] LevelRange supported_levels() { return {Level::kFirst, Level::kFirst}; }

}  // namespace kvod
