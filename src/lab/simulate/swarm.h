#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>

namespace kvod::lab::simulate {

// Each writes a scenario file whose sizes, budgets, lines, controls and faults come from the seed.
using Drawer = std::string (*)(std::uint64_t seed);
// Hundreds of viewers on a cluster that may be full, with one failure at a time.
std::string draw_evening(std::uint64_t seed);
// A few dozen restless viewers, with failures that overlap.
std::string draw_turmoil(std::uint64_t seed);
// Hundreds of viewers on finite processors, which slow down, or all stop at once.
std::string draw_overload(std::uint64_t seed);

struct Trial {
  std::uint64_t seed = 0;
  std::string failure;  // empty if it passed
  // It was not just late: a frame, a save, a budget or the logic itself was wrong.
  bool wrong = false;
  // One failure can leave too few streams for every viewer to have one and a half.
  bool undersized = false;
  std::map<std::string, double> counters;  // how often each rare path was taken
};

// Simulates a scenario file's text in `dir`. It fails if a promise is broken, if the logic finds a
// mistake of its own, or if play has not settled by the end though all has long been well.
// Finite processors may make viewers wait, so with those a promise counts only if an answer is
// wrong.
Trial try_scenario(const std::string& text, const std::filesystem::path& dir);

// Tries `count` seeds on all cores. Each that fails leaves its scenario and history in
// DIR/seed-N. `done` is called for one trial at a time.
void swarm(Drawer draw, std::uint64_t first_seed, std::uint64_t count,
           const std::filesystem::path& dir, const std::function<void(const Trial&)>& done);

}  // namespace kvod::lab::simulate
