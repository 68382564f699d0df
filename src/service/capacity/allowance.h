#pragma once

#include "base/core/units.h"

namespace kvod::capacity {

// The streams that a node can afford while its timers are late. Whatever would lease more waits,
// but what has been leased stands.
struct Allowance {
  Rate reserved = Rate::unlimited();  // but for a failure's viewers, whose time was kept free
  Rate with_starts = Rate::unlimited();

  bool operator==(const Allowance&) const = default;
};

}  // namespace kvod::capacity
