#pragma once

#include <cstdint>

namespace kvod::access {

// How an access node stands for processor time. At each step it does less for each viewer.
enum class Pace : std::uint8_t {
  kPunctual,
  // It has been held up with a crowd. It drops stale requests, leaves its sharing as it is, takes
  // no guest whose own node is alive, and has its boxes repeat themselves less.
  kCatchingUp,
  // It does not keep up. It also refuses newcomers, and leases little more than it has.
  kBusy,
};

}  // namespace kvod::access
