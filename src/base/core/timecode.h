#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>

#include "base/core/time.h"

namespace kvod {

// A position in a film as people write it: "1:02:30".
inline std::string timecode(Seconds position) {
  const auto whole = static_cast<std::int64_t>(position);
  return fmt::format("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60);
}

}  // namespace kvod
