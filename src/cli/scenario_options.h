#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <string>
#include <vector>

#include "lab/report/report.h"
#include "lab/scenario/scenario.h"

namespace kvod::cli {

// SCENARIO, --out, --set and --targets, as `run`, `simulate` and `plan` all take them.
struct ScenarioOptions {
  std::filesystem::path file;
  std::filesystem::path out;
  std::vector<std::string> settings;
  std::filesystem::path targets;

  // `command` keeps pointers into this object.
  void add_to(CLI::App& command);
  lab::Scenario load() const { return lab::load_scenario(file, settings); }
  // Writes the report and prints its summary. Exits 1 if a promise is broken or a target missed.
  void conclude(const lab::Report& report) const;
};

}  // namespace kvod::cli
