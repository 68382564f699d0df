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
// A player that holds little, whatever it could hold, ends this soon after its last segment.
constexpr Duration kPromptEnd = 8s;
// Beyond the length of a segment, between the reports of a player that plays.
constexpr Duration kSilence = 4s;

}  // namespace

void PlaceEstimate::asked(Time now, Seconds from, std::optional<Seconds> buffered) {
  finishes_at_ = kNever;
  reports_ = buffered.has_value();
  if (playing_since_) play_until(now);
  first_asked_ = first_asked_.value_or(from);
  const Seconds segment_length = from - std::exchange(last_asked_, from);
  if (!buffered) return;
  Seconds said = std::max(0.0, from - *buffered);
  if (said < start_ && said > start_ - kLeadIn && *buffered < kLeadIn) said = start_;
  const bool moved = !heard_at_ || std::abs(said - place_) > kLeastMove;
  hear(now, kSilence + to_duration(std::max(0.0, segment_length)));
  if (moved) move_to(now, said);
  looks_paused_ = now > moved_at_ + kStillFor;
}

// After a silence one report may have waited out a cut of the line, and the next may tell of a
// pause that began in it. Neither shows that the player plays now.
void PlaceEstimate::hear(Time now, Duration silence) {
  if (!heard_at_ || now > *heard_at_ + silence) old_news_until_ = now + silence;
  heard_at_ = now;
}

void PlaceEstimate::move_to(Time now, Seconds place) {
  const bool is_news = now > old_news_until_;
  const Time at_the_earliest = reached_at_ + to_duration(std::max(0.0, place - place_));
  reached_at_ = is_news ? now : std::min(now, at_the_earliest);
  has_played_ |= is_news;
  moved_at_ = now;
  likely_ = place_ = place;
}

void PlaceEstimate::has_passed(Seconds place, Time at) {
  if (reports_ || place <= place_) return;
  place_ = place;
  reached_at_ = std::max(reached_at_, at);
  has_played_ |= place > first_asked_;
}

void PlaceEstimate::delivered(Time now, Seconds until, bool is_last) {
  play_until(now);
  delivered_ = std::max(delivered_, until);
  delivered_at_ = now;
  if (is_last && !looks_paused_) finishes_at_ = now + to_duration(until - likely_);
}

bool PlaceEstimate::is_in_last_moments(Time now) const {
  const Duration doubt = to_duration(std::min(stepped_back_, kMostDoubt));
  const bool stayed =
      now + (reports_ ? kLastMoments : kLastMomentsByEstimate + doubt) >= finishes_at_;
  const bool ended = !reports_ && finishes_at_ != kNever && now <= delivered_at_ + kPromptEnd;
  return stayed || ended;
}

void PlaceEstimate::hung_up(Time now) {
  finishes_at_ = is_in_last_moments(now) ? std::min(now, finishes_at_) : kNever;
}

void PlaceEstimate::is_at(Time now, Seconds place, Seconds length) {
  reports_ = true;
  place = std::min(place, length);
  hear(now, kSilence);
  if (place != place_) move_to(now, place);
  finishes_at_ = place >= length - to_seconds(kLastMoments) ? now : kNever;
}

void PlaceEstimate::went_quiet(bool connected) {
  playing_since_.reset();
  if (connected) stepped_back_ += std::exchange(likely_, place_) - place_;
}

void PlaceEstimate::play_until(Time now) {
  const Seconds played = to_seconds(now - playing_since_.value_or(now));
  playing_since_ = now;
  if (reports_) return;
  likely_ = std::max({likely_, std::min(likely_ + played, delivered_ - kLeastBuffer), place_});
}

}  // namespace kvod::gateway::hls
