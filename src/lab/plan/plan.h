#pragma once

#include <vector>

#include "lab/report/report.h"
#include "lab/scenario/scenario.h"

namespace kvod::lab::plan {

// Drives the production policy with the scenario's audience and faults, in virtual time and with
// no packets. The result does not depend on the number of threads.
Report plan(const Scenario& scenario, int threads);

// What the other designs would need for the same audience.
std::vector<Baseline> plan_baselines(const Scenario& scenario);

// How many servers the audience needs, with one down, for each size of synch buffer at which
// the access nodes can admit it.
std::vector<SizingPoint> sweep(const Scenario& scenario, const std::vector<Seconds>& synch_buffers,
                               int threads);

}  // namespace kvod::lab::plan
