#pragma once

#include <cstdint>
#include <random>

namespace kvod::os {

// A number that no other start of any process will draw. Only shells may: logic is handed it.
inline std::uint64_t fresh_seed() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>()(entropy);
}

}  // namespace kvod::os
