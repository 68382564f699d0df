#pragma once

#include <optional>
#include <vector>

#include "base/core/bytes.h"

namespace kvod {

// A key and, while it is being changed, the one before it. A node proves itself with each key that
// it has and accepts a proof with any, so two nodes work together as long as they share one.
struct KeyRing {
  Key current{};
  std::optional<Key> previous;

  std::vector<Key> all() const {
    return previous ? std::vector{current, *previous} : std::vector{current};
  }

  bool operator==(const KeyRing&) const = default;
};

}  // namespace kvod
