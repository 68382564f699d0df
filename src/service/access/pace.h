#pragma once

#include <cstdint>

namespace kvod::access {

// How an access node stands for processor time. At each step it does less for each viewer.
enum class Pace : std::uint8_t {
  kPunctual,
  // It has been held up with a crowd. It drops stale requests, leaves its sharing as it is, takes
  // no guest whose own node is alive, and has its boxes repeat themselves less.
  kCatchingUp,
  // It does not keep up. It also leases little more than it has.
  kBusy,
};

// Whom an access node turns away for want of processor time.
enum class Shortage : std::uint8_t {
  kNone,
  kFullyBooked,  // newcomers, since the rest of its time is for controls and for a peer's viewers
  kOverloaded,   // boxes that come home too
};

}  // namespace kvod::access
