#pragma once

#include <vector>

#include "lab/audience/script.h"
#include "lab/report/report.h"
#include "lab/scenario/scenario.h"

namespace kvod::lab::plan {

Audience audience_of(const Scenario& scenario);

// Drives the production policy with the scenario's audience and faults, in virtual time and with
// no packets. The result does not depend on the number of threads.
Report plan(const Scenario& scenario, int threads);

// What the other designs would need for the same audience.
std::vector<Baseline> plan_baselines(const Scenario& scenario);

}  // namespace kvod::lab::plan
