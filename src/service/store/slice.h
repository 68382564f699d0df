#pragma once

#include <bitset>

#include "base/core/ids.h"
#include "base/core/random.h"

namespace kvod::store {

// Subscribers are spread evenly over slices. A slice is what a group of the store owns, and a range
// that is small enough for a backup to read at once.
inline constexpr int kSlices = 256;
using Slices = std::bitset<kSlices>;

inline int slice_of(SubscriberId subscriber) {
  return static_cast<int>(mix(raw(subscriber)) % kSlices);
}

}  // namespace kvod::store
