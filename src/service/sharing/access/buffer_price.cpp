#include "service/sharing/access/buffer_price.h"

#include <cmath>

#include "service/sharing/tune.h"

namespace kvod::sharing {
namespace {

constexpr Seconds kLongestHold = 3600;
// Viewers leave, so the buffer never becomes as full as its forecast.
const double kMostOverbooked = tune("OVERBOOK", 0.15);
// How hard the price answers the forecast at once, and the fill over time.
const double kStiffness = tune("KP", 5);
const double kDrift = tune("KI", 10);

}  // namespace

Seconds BufferPrice::limit() const {
  // A start's lead arrives at once, and stays until the box's line has carried it.
  constexpr Seconds kRoomForStarts = 4 * kLead;
  static const double most = tune("LIMIT", 0.997);
  return std::max(1.0,
                  std::min(most * limits_.synch_buffer, limits_.synch_buffer - kRoomForStarts));
}

void BufferPrice::steer(Time now, const MemoryCalendar& memory, std::size_t viewers,
                        double spare_streams) {
  const Seconds elapsed = to_seconds(std::min(now - steered_at_, 2 * kSteerEvery));
  steered_at_ = now;
  const double crowd = static_cast<double>(viewers) + 1;
  const double fill = memory.held(now) / limit();
  const double forecast = memory.forecast() / limit();
  const double overbooked = std::min(kMostOverbooked, spare_streams * longest_hold() / 2 / limit());
  affordable_ = fill < 1 ? std::max(0.0, 1 + overbooked - forecast) * limit() : 0;

  // The fewer the viewers, the more the fill swings, and the more room it needs.
  static const double swing_by = tune("SWING", 0.4);
  const double swing = std::min(0.25, swing_by / std::sqrt(crowd));
  const double excess = std::max(fill, forecast - overbooked + swing) - (1 - swing);
  // A merge takes about `worth_` seconds to fill its memory, and steering faster would oscillate.
  // An idle buffer says nothing of what the price will be once it is full.
  if (excess > -0.2) {
    per_share_ *=
        std::exp(-kDrift * std::min(excess, 0.1) * elapsed / std::max(longest_hold(), 10.0));
    per_share_ = std::clamp(per_share_, 0.2, 200.0);
  }
  worth_ = per_share_ * std::exp(kStiffness * std::max(1 - forecast, -1.0)) * limit() / crowd;
}

Seconds BufferPrice::longest_hold() const { return std::min(worth_, kLongestHold); }

// With N viewers on a film of length L, streams r apart cost L/r streams and about N*r/2 buffered
// seconds. That sum is least at this r.
Seconds BufferPrice::reach(const Film& film) const {
  const double audience = static_cast<double>(film.viewers.size()) * limits_.access_nodes;
  return std::min(longest_hold(),
                  std::sqrt(2 * film.timeline.length() * worth_ / std::max(audience, 1.0)));
}

// A box drops what it holds about once in twenty minutes, so a second of film that is sent early
// costs a 1,200th of a plant stream. A server stream counts as two of those.
bool BufferPrice::is_dear() const {
  static const double dear = tune("DEAR", 2400);
  return worth_ < dear;
}

}  // namespace kvod::sharing
