#include "lab/history/outage.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace kvod::lab::history {

bool is_near_a_servers_fault(Seconds second, std::span<const FaultSpec> faults) {
  return std::ranges::any_of(faults, [second](const FaultSpec& fault) {
    return fault.role == Role::kServer && second + 1 > fault.at - kSendingBefore &&
           second < fault.at + kSendingAfter;
  });
}

int second_of_flash_list(Seconds at) { return static_cast<int>(at) + 1; }

bool owes_flash_list(Seconds second, std::span<const FaultSpec> faults) {
  return std::ranges::any_of(faults, [second](const FaultSpec& fault) {
    return fault.role == Role::kAccess && fault.from == Role::kServer &&
           std::lround(second) == second_of_flash_list(fault.at);
  });
}

std::vector<Outage> outages_of(std::vector<Fault> lines) {
  constexpr Seconds kUnhealed = std::numeric_limits<Seconds>::infinity();
  std::ranges::stable_sort(lines, {}, &Fault::t);
  std::vector<Outage> outages;
  for (const Fault& line : lines) {
    if (!line.healed) {
      outages.push_back({line.t, kUnhealed, line.kind, line.target, line.from, {}, line.intake});
      continue;
    }
    const auto open = [&](const Outage& outage) {
      return outage.until == kUnhealed && outage.target == line.target && outage.kind == line.kind;
    };
    // Two cuts of one node may overlap, but not every history repeats `from` when one is healed.
    auto healed = std::ranges::find_if(outages, [&](const Outage& outage) {
      return open(outage) && outage.cut_from == line.from;
    });
    if (healed == outages.end()) healed = std::ranges::find_if(outages, open);
    if (healed == outages.end()) continue;
    healed->until = line.t;
    healed->refilled = line.refilled;
  }
  return outages;
}

}  // namespace kvod::lab::history
