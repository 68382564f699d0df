#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace kvod::transport {

// How often each abnormal event has happened since the node started, by a snake_case literal.
using Counters = std::map<std::string_view, std::uint64_t>;

// Payload bytes sent since the node started.
struct Traffic {
  double service = 0;
  double interaction = 0;
  double parity = 0;
  double repair = 0;
  double padding = 0;  // which tries the link, and reaches nobody

  double total() const { return service + interaction + parity + repair + padding; }
};

}  // namespace kvod::transport
