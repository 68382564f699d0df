#pragma once

#include <cstdint>

namespace kvod {

// The formats and shared rules that a cluster uses. Whatever a level adds is stored, sent or
// applied only behind `level >= Level::kThatOne`, and a program reads all that its newest level
// has. See journal/one-cluster-level.md.
enum class Level : std::uint32_t {
  kFirst = 1,
  // Only the tests' program supports it. The next real level takes its number, and it moves up.
  kTrial = 2,
};

// A release supports its own level, and the one before if there is any.
struct LevelRange {
  Level oldest = Level::kFirst;
  Level newest = Level::kFirst;

  constexpr bool contains(Level level) const { return oldest <= level && level <= newest; }
};

}  // namespace kvod
