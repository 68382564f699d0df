#pragma once

#include <vector>

#include "lab/report/report.h"
#include "lab/scenario/scenario.h"

namespace kvod::lab::plan {

// In any one currency. These are only examples.
struct Prices {
  double server = 8000;
  double memory_gb = 4;
  double flash_tb = 100;
};

// Each is of seconds of film for each access node. An empty one stands for the scenario's own size.
struct Sweep {
  std::vector<Seconds> synch_buffers;
  std::vector<Seconds> flashes;
  Prices prices;
  bool with_caches = true;
};

// How many servers the audience needs, with one down, and what all costs, for each pair of sizes at
// which the access nodes can admit it. Nothing, if no size is given.
std::vector<SizingPoint> sweep(const Scenario& scenario, const Sweep& sizes, int threads);

}  // namespace kvod::lab::plan
