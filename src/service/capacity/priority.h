#pragma once

#include <cstdint>

namespace kvod::capacity {

// Who gets capacity first, and how much of it they may fill.
enum class Priority : std::uint8_t {
  kFailover,  // an admitted viewer with no film coming: may use the room for a failure
  kControl,   // may use the interaction pool
  kNewcomer,  // and whatever else can be done without
};

}  // namespace kvod::capacity
