#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "lab/report/report.h"
#include "lab/scenario/scenario.h"

namespace kvod::commands {

// SCENARIO, --out, --set, --targets and --json, as `run`, `simulate` and `plan` all take them.
struct ScenarioOptions {
  std::filesystem::path file;
  std::filesystem::path out;
  std::vector<std::string> settings;
  std::filesystem::path targets;
  bool json = false;
  bool simulates = false;

  // `command` keeps pointers into this object.
  void add_to(CLI::App& command);
  // Also refuses an --out or --targets that would otherwise fail only when the run is over.
  lab::Scenario load() const;
  // Writes the report and prints its summary. Exits 1 if a promise is broken or a target missed.
  void conclude(const lab::Report& report) const;
};

// --verify, for the commands that run boxes.
void add_verify(CLI::App& command, double& share);

}  // namespace kvod::commands
