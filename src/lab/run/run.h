#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"

namespace kvod::lab {

struct RunOptions {
  std::filesystem::path out;
  std::vector<std::string> scenario_arguments;  // give a box host the same scenario
  int box_hosts = 0;                            // 0: as many as the audience needs
  int relays = 0;                               // 0: the kernel's multicast
  double verified_share = 1;                    // of the boxes, which check every byte
  std::vector<std::string> cores;               // "ROLE=COUNT", for each that has its own
  bool gro = true;
};

// Plays the scenario on real processes in a private network, showing its progress, and leaves the
// history in `out`. False if SIGINT or SIGTERM ended it early. Throws Error if a process crashes.
// The caller must have one thread, and stays in that network afterwards.
bool run_scenario(const Scenario& scenario, const RunOptions& options);

}  // namespace kvod::lab
