#pragma once

#include <deque>

#include "film/capture/cut/layout.h"
#include "film/capture/feed/reader.h"

namespace kvod::capture {

// Once a feed's clock has gone back, a timestamp no longer names one picture. This parts the feed
// into runs at the jumps of its clock, and tells by the dates of arrival which run a cursor means.
class ClockRuns {
 public:
  // How far apart two recorders may hear one picture, if neither is held up.
  static constexpr Seconds kMostSkew = 3;

  // Takes each picture in the order of arrival.
  Reception receive(const FeedPacket& picture);

  // The mark's picture, or else the nearest of the run that would have had it but for a loss.
  std::optional<Stamp> find(const Mark& mark, std::span<const Stamp> pictures);

 private:
  // How well a run suits a mark, the best first.
  enum class Fit : std::uint8_t { kFollowed, kTimely, kPossible, kByAShorterPath };

  std::optional<Fit> fit_of(const Stamp& nearest, const Mark& mark) const;

  std::int64_t run_ = 0;
  Date run_since_;
  Seconds most_delay_ = 0;
  std::optional<Stamp> last_;
  std::deque<Ticks> recent_;                                // in this run
  std::optional<std::pair<Ticks, std::int64_t>> followed_;  // a cursor's offset, and its run
};

}  // namespace kvod::capture
