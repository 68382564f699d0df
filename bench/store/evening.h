#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "savers.h"

namespace kvod::store {

// Boxes come, save, report and resume as real ones do, while the store goes through `phases`.
struct Evening {
  std::size_t groups = 1;  // for viewers
  std::size_t cores_each = 0;
  std::uint64_t cold_keys = 0;
  Seconds ramp = 0;
  Seconds phase = 20;
  std::vector<std::string> phases{"rest", "compact", "cut", "pause", "kill", "x5", "rest"};
  bool shows_seconds = false;
};

// Returns the option that asks for an evening.
CLI::Option& add_options(CLI::App& app, Evening& evening);

// Prints a line for each phase. Returns whether all that was acknowledged was kept.
bool run_evening(const Evening& evening, Savers::Size size);

}  // namespace kvod::store
