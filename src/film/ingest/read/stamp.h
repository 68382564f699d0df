#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/core/time.h"

namespace kvod::ingest {

// When one decoded frame is to be shown or heard.
struct Stamp {
  Seconds time = 0;  // by the file's clock, until a plan puts it on the film's; NaN if it has none
  Seconds duration = 0;
  std::int64_t position = 0;  // in the file; never less than that of the frame before
  bool after_loss = false;    // what the file had before it is cut off or blank

  Seconds end() const { return time + duration; }
};
using Stamps = std::vector<Stamp>;

inline void note_loss(Stamps& stamps, std::int64_t position) {
  const auto next = std::ranges::lower_bound(stamps, position, {}, &Stamp::position);
  if (next != stamps.end()) next->after_loss = true;
}

inline Seconds total_duration(std::span<const Stamp> stamps) {
  Seconds total = 0;
  for (const Stamp& stamp : stamps) total += stamp.duration;
  return total;
}

}  // namespace kvod::ingest
