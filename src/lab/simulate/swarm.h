#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>

namespace kvod::lab::simulate {

// A small scenario file whose sizes, budgets, lines, controls and faults are drawn from the seed.
std::string draw_scenario(std::uint64_t seed);

struct Trial {
  std::uint64_t seed = 0;
  std::string failure;  // empty if it passed
  bool wrong =
      false;  // it was not just late: a frame, a save, a budget or the logic itself was wrong
  // One failure can leave too few streams for every viewer to have one and a half.
  bool undersized = false;
  std::map<std::string, double> counters;  // how often each rare path was taken
};

// Simulates a scenario file's text in `dir`. It fails if a promise is broken, if the logic finds a
// mistake of its own, or if play has not settled by the end, long after the last fault has healed.
Trial try_scenario(const std::string& text, const std::filesystem::path& dir);

// Tries `count` seeds on all cores. Each that fails leaves its scenario and history in
// DIR/seed-N. `done` is called for one trial at a time.
void swarm(std::uint64_t first_seed, std::uint64_t count, const std::filesystem::path& dir,
           const std::function<void(const Trial&)>& done);

}  // namespace kvod::lab::simulate
