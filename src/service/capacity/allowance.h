#pragma once

#include <limits>

namespace kvod::capacity {

// The streams that a node's processors can afford. Whatever would lease more waits, but what has
// been leased stands.
struct Allowance {
  double reserved = std::numeric_limits<double>::infinity();
  double with_starts = std::numeric_limits<double>::infinity();

  bool operator==(const Allowance&) const = default;
};

}  // namespace kvod::capacity
