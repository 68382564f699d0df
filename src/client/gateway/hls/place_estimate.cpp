#include "client/gateway/hls/place_estimate.h"

#include <algorithm>

namespace kvod::gateway::hls {
namespace {

// What players hold before they start, and when they stop fetching.
constexpr Seconds kLeastBuffer = 3;
constexpr Seconds kFullBuffer = 60;

}  // namespace

void PlaceEstimate::asked(Time now, std::optional<Seconds> buffered) {
  reports_ = buffered.has_value();
  if (buffered) place_ = std::max(start_, delivered_ - *buffered);
  if (playing_since_) play_until(now);
}

void PlaceEstimate::delivered(Time now, Seconds until) {
  play_until(now);
  delivered_ = std::max(delivered_, until);
}

void PlaceEstimate::went_quiet(bool connected) {
  playing_since_.reset();
  if (connected && !reports_) place_ = std::clamp(delivered_ - kFullBuffer, start_, place_);
}

void PlaceEstimate::play_until(Time now) {
  const Seconds played = to_seconds(now - playing_since_.value_or(now));
  playing_since_ = now;
  if (reports_) return;
  place_ = std::max(
      {place_, std::min(place_ + played, delivered_ - kLeastBuffer), delivered_ - kFullBuffer});
}

}  // namespace kvod::gateway::hls
