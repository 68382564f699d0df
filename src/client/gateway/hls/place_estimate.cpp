#include "client/gateway/hls/place_estimate.h"

#include <algorithm>
#include <utility>

namespace kvod::gateway::hls {
namespace {

using namespace std::chrono_literals;

constexpr Seconds kLeastBuffer = 3;  // that players hold before they start
constexpr Seconds kLeadIn = 2;       // from the start of the first segment to the first picture
constexpr Seconds kLeastMove = 0.3;  // reports are rounded to a tenth
constexpr Duration kStillFor = 2500ms;
// How long before the end a player may leave and yet have seen the film. An estimate runs late.
constexpr Duration kLastMoments = 2s;
constexpr Duration kLastMomentsByEstimate = 15s;
// After a pause it may run later still. No more than closing credits are risked on that.
constexpr Seconds kMostDoubt = 45;

}  // namespace

// hls.js fills 60 MB at the rate that the playlist names, up to ten minutes, and one segment more.
Seconds PlaceEstimate::deepest_buffer(double kbps) {
  return std::clamp(8 * 60'000 / kbps, 60.0, 600.0) + 2;
}

void PlaceEstimate::asked(Time now, Seconds from, std::optional<Seconds> buffered) {
  finishes_at_ = kNever;
  reports_ = buffered.has_value();
  if (playing_since_) play_until(now);
  if (!buffered) return;
  place_ = std::max(0.0, from - *buffered);
  if (place_ < start_ && place_ > start_ - kLeadIn && *buffered < kLeadIn) place_ = start_;
  if (!moved_at_ || std::abs(place_ - moved_to_) > kLeastMove) {
    moved_at_ = now;
    moved_to_ = place_;
  }
  looks_paused_ = now > *moved_at_ + kStillFor;
}

void PlaceEstimate::delivered(Time now, Seconds until, bool is_last) {
  play_until(now);
  delivered_ = std::max(delivered_, until);
  if (is_last && !looks_paused_) finishes_at_ = now + to_duration(until - place_);
}

void PlaceEstimate::hung_up(Time now) {
  const Duration doubt = to_duration(std::min(stepped_back_, kMostDoubt));
  const bool stayed =
      now + (reports_ ? kLastMoments : kLastMomentsByEstimate + doubt) >= finishes_at_;
  finishes_at_ = stayed ? std::min(now, finishes_at_) : kNever;
}

void PlaceEstimate::stopped_at(Time now, Seconds place, Seconds length) {
  reports_ = true;
  place_ = std::min(place, length);
  finishes_at_ = place >= length - to_seconds(kLastMoments) ? now : kNever;
}

void PlaceEstimate::went_quiet(bool connected) {
  playing_since_.reset();
  if (!connected || reports_) return;
  const Seconds before = std::exchange(place_, std::clamp(delivered_ - deepest_, start_, place_));
  stepped_back_ += before - place_;
}

void PlaceEstimate::play_until(Time now) {
  const Seconds played = to_seconds(now - playing_since_.value_or(now));
  playing_since_ = now;
  if (reports_) return;
  place_ = std::max(
      {place_, std::min(place_ + played, delivered_ - kLeastBuffer), delivered_ - deepest_});
}

}  // namespace kvod::gateway::hls
