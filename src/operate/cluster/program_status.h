#pragma once

#include <nlohmann/json.hpp>

#include "base/core/ids.h"
#include "base/core/known_level.h"
#include "base/core/program.h"

namespace kvod::cluster {

inline nlohmann::json program_status(std::string_view release, LevelRange supported, Level known) {
  return {{"version", release},
          {"oldest_level", raw(supported.oldest)},
          {"newest_level", raw(supported.newest)},
          {"level", raw(known)}};
}

// What every node's status says of its program.
inline nlohmann::json program_status() {
  return program_status(program_release(), supported_levels(), known_level());
}

}  // namespace kvod::cluster
