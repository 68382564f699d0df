#pragma once

#include <cstdint>

#include "service/sharing/streams.h"

namespace kvod::sharing {

// A set of phases in one word. The streams of a film lie within one film's length of each other, so
// that length is cut into 64 bands, which repeat.
struct Bands {
  static constexpr int kCount = 64;
  static constexpr std::uint64_t kAll = ~std::uint64_t{0};

  std::uint64_t mask = 0;
  Seconds width = 1;
  Seconds origin = 0;  // the phase at which band 0 begins

  // The bands that the phases from `least` to `most` touch.
  std::uint64_t mask_of(Seconds least, Seconds most) const;
  bool holds(Seconds phase) const { return (mask & mask_of(phase, phase)) != 0; }
};

}  // namespace kvod::sharing
