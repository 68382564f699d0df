#pragma once

#include "base/config/table.h"
#include "lab/scenario/scenario.h"

// The repeated sections of a scenario file. Each is checked against what has been read before it.
namespace kvod::lab {

inline constexpr Seconds kLongestRun = 7 * 24 * 3600;
inline constexpr Seconds kLeastBoxBuffer = 4;
inline constexpr Seconds kMostBoxBuffer = 36'000;
inline constexpr int kMostViewers = 5'000'000;

AudienceSpec read_audience(config::Table table, const Scenario& scenario);
EventSpec read_event(config::Table table, const Scenario& scenario);
// One for each node that it strikes.
std::vector<FaultSpec> read_fault(config::Table table, const Scenario& scenario);

}  // namespace kvod::lab
