#pragma once

#include "base/core/units.h"

namespace kvod::capacity {

// The streams that a node's processors can afford. Whatever would lease more waits, but what has
// been leased stands.
struct Allowance {
  Rate reserved = Rate::unlimited();
  Rate with_starts = Rate::unlimited();

  bool operator==(const Allowance&) const = default;
};

}  // namespace kvod::capacity
