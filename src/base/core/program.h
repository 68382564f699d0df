#pragma once

#include <string_view>

#include "base/core/level.h"

namespace kvod {

// What this program is.
std::string_view program_release();
LevelRange supported_levels();

}  // namespace kvod
