#pragma once

#include <algorithm>
#include <cmath>

namespace kvod::capacity {

// Enough for a line that loses a tenth of its packets, which is the worst that is promised.
inline constexpr double kMostRepairShare = 0.135;
// What such lines take on average, so what many of them take together. Repair is lost as often.
inline constexpr double kMeanRepairAtWorst = 0.1 / (1 - 0.1);

// The part of a stream to lease for a line's repair: an upper bound that shrinks on evidence. Of
// the `packets` of film that it was sent, it has cost `extra` more in repair and parity. Leasing
// only the mean would stall most lossy lines on a full node.
inline double repair_share(double extra, double packets) {
  if (packets <= 0) return kMostRepairShare;
  return std::min(kMostRepairShare, (extra + 3 * std::sqrt(extra) + 5) / packets);
}

}  // namespace kvod::capacity
