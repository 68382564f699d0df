#pragma once

#include <span>
#include <vector>

#include "lab/history/events.h"
#include "lab/scenario/scenario.h"

namespace kvod::lab::history {

// A fault together with its healing.
struct Outage {
  Seconds from = 0;
  Seconds until = 0;  // infinite if it was never healed
  std::string kind;
  NodeName target;
  std::optional<Role> cut_from;
  std::map<std::uint64_t, Seconds> refilled;
  std::optional<double> intake;
};

// A server is taken to have been sending a title when it failed if it sent any so near to then.
inline constexpr Seconds kSendingBefore = 3;
inline constexpr Seconds kSendingAfter = 5;
// Whether the checker may ask what servers sent in that second.
bool is_near_a_servers_fault(Seconds second, std::span<const FaultSpec> faults);
// The second whose usage lists an access node's flash, for a fault that begins `at`. Until the node
// has noticed the fault, it may still erase a title to make room for another.
int second_of_flash_list(Seconds at);
bool owes_flash_list(Seconds second, std::span<const FaultSpec> faults);

std::vector<Outage> outages_of(std::vector<Fault> lines);  // in order of their start

}  // namespace kvod::lab::history
