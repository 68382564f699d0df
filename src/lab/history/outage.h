#pragma once

#include <vector>

#include "lab/history/events.h"

namespace kvod::lab::history {

// A fault together with its healing.
struct Outage {
  Seconds from = 0;
  Seconds until = 0;  // infinite if it was never healed
  std::string kind;
  NodeName target;
  std::optional<Role> cut_from;
};

std::vector<Outage> outages_of(std::vector<Fault> lines);  // in order of their start

}  // namespace kvod::lab::history
