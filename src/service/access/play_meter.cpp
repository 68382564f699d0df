#include "service/access/play_meter.h"

namespace kvod::access {
namespace {

// A player that fetches in fits is still playing between them.
constexpr std::chrono::seconds kLongestLull{15};

}  // namespace

void PlayMeter::feed(Time now, wire::Mode mode) {
  played_ = played(now);
  fed_ = fed(now);
  mode_ = mode;
  mode_since_ = now;
}

Duration PlayMeter::sent(Time now) const {
  return std::min(played_here(now), left_) - earlier_stays_;
}

void PlayMeter::write_off_starved_time(Time now) {
  starved_ += std::max(Duration(), played_here(now) - left_);
}

void PlayMeter::keep_only(Time now, Seconds film) {
  write_off_starved_time(now);
  left_ = std::min(left_, played_here(now) + to_duration(film));
}

Duration PlayMeter::played_here(Time now) const {
  return played(now) - std::min(elsewhere_, kMostElsewhere) - starved_;
}

void PlayMeter::begin_stay(Time now) {
  elsewhere_ += played(now) - std::exchange(played_at_last_want_, played(now));
  earlier_stays_ += sent(now);
}

Duration PlayMeter::played(Time now) const {
  return played_ + (mode_ == wire::PLAY && now > mode_since_ ? now - mode_since_ : Duration());
}

Duration PlayMeter::fed(Time now) const {
  return fed_ + (mode_ != wire::PAUSE ? now - mode_since_ : Duration());
}

void PlayMeter::hear(Time now, store::Date arrived, const wire::Want& want) {
  if (want.on_trial()) elsewhere_ += played(now) - played_at_last_want_;
  played_at_last_want_ = played(now);
  write_off_starved_time(now);
  const bool is_paused = !want.has_player_silent_ms() && mode_ == wire::PAUSE && !want.has_next() &&
                         want.current().mode() == wire::PAUSE;
  // A box that is only trying this node plays at another, if at all.
  const std::chrono::milliseconds silent = is_paused || want.on_trial()
                                               ? kLongestLull
                                               : std::chrono::milliseconds(want.player_silent_ms());
  if (silent < kLongestLull) fed_at_last_sign_ = std::max(fed_at_last_sign_, fed(now) - silent);
  store::Date sign = arrived;
  if (fed(now) - fed_at_last_sign_ <= kLongestRefill || mode_ == wire::PAUSE) {
    if (silent >= kLongestLull) return play_.reset();
    sign -= silent;
  }
  // The date may also have been put back.
  if (!play_ || std::chrono::abs(sign - play_->until) > kLongestLull) play_ = {sign, sign};
  play_->until = std::max(play_->until, sign);
  play_->may_be_a_pause = want.player_only_fetches();
}

}  // namespace kvod::access
