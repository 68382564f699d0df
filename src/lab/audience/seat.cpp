#include <algorithm>
#include <cmath>

#include "base/core/error.h"
#include "lab/audience/script.h"
#include "lab/scenario/replay.h"

namespace kvod::lab {
namespace {

constexpr std::uint64_t kVisitSalt = 0x5EA7;  // keeps these draws apart from all others
constexpr Seconds kHour = 3600;

const ControlSpec& draw_control(const std::vector<ControlSpec>& controls, Random& random) {
  double total = 0;
  for (const ControlSpec& control : controls) total += control.weight;
  double left = random.between(0, total);
  for (const ControlSpec& control : controls) {
    left -= control.weight;
    if (left < 0) return control;
  }
  return controls.back();
}

}  // namespace

Seat::Seat(const Audience& audience, SeatIndex index)
    : audience_(&audience), group_(audience.group_of(index)), cues_(audience.cues_of(index)) {
  visit_.home = audience.home_of(index);
  begin_visit(index);
  next_at_ = spec().arrive(random_);
  const Seconds recorded = std::min(film_length(), timeline().live_edge(to_date(next_at_)));
  start_ = spec().start == AudienceSpec::Start::kSpread ? random_.between(0, recorded)
                                                        : spec().start_at(random_);
  follow_replay(0);
}

Seconds Seat::due() const {
  switch (state_) {
    case State::kArriving:
      return next_at_;
    case State::kWatching:
      return std::min({next_at_, quit_at_, next_cue_at()});
    case State::kInControl:
      return std::min(next_at_, quit_at_);
    case State::kWaiting:
    case State::kEmpty:
      break;
  }
  return kNotDue;
}

Action Seat::take(Seconds now) {
  const Seconds at = due();
  ensure(at != kNotDue, "a seat acts only when something is due");
  if (state_ == State::kArriving) return control_ != nullptr ? press(now) : open(now);
  if (at == quit_at_) {
    ended(now);
    return {Action::Kind::kQuit};
  }
  if (state_ == State::kInControl) {
    if (presses_left_ > 0) return press(now);
    watch(now);
    return {Action::Kind::kPlay};
  }
  if (at == next_at_) return begin_control(now, draw_control(spec().controls, random_));
  const EventSpec& event = audience_->scenario_.events[cues_.front().event];
  cues_ = cues_.subspan(1);
  return begin_control(now, event.control);
}

void Seat::admitted(Seconds now) {
  quit_at_ = std::min(quit_at_, now + quit_after_);
  watch(now);
}

void Seat::refused(Seconds now) {
  state_ = State::kArriving;
  next_at_ = now + kRetryAfter;
}

void Seat::ended(Seconds now) {
  begin_visit(visit_.viewer + audience_->seats());
  if (!spec().replace) state_ = State::kEmpty;
  next_at_ = now;
  start_ = 0;
  follow_replay(now);
}

// A real session takes the place of what was drawn for the visit, but for its controls.
void Seat::follow_replay(Seconds now) {
  const Replay* replay = audience_->scenario_.replay.get();
  if (replay == nullptr) return;
  const auto& sessions = replay->seats[visit_.viewer % audience_->seats()].sessions;
  const std::size_t earlier = visit_.viewer / audience_->seats();
  state_ = earlier < sessions.size() ? State::kArriving : State::kEmpty;
  if (state_ == State::kEmpty) return;
  const Replay::Session& session = sessions[earlier];
  visit_.title = session.title;
  next_at_ = std::max(now, session.began);
  start_ = session.position;
  quit_after_ = session.lasted;
}

// A cue that came up while the viewer was busy or not yet admitted is acted on as soon as they
// play.
Seconds Seat::next_cue_at() const {
  return cues_.empty() ? kNotDue : std::max(cues_.front().at, watching_since_);
}

void Seat::begin_visit(std::uint64_t viewer) {
  random_ = Random(audience_->scenario_.seed ^ mix(kVisitSalt), viewer);
  visit_.viewer = viewer;
  visit_.title = audience_->draw_title(group_, random_);
  quit_after_ = random_.chance(spec().quit_share) ? spec().quit_after(random_) : kNotDue;
  quit_at_ = kNotDue;
  control_ = nullptr;
  state_ = State::kArriving;
}

void Seat::watch(Seconds now) {
  state_ = State::kWatching;
  watching_since_ = now;
  quit_at_ = std::max(quit_at_, now);
  control_ = nullptr;
  const double rate = spec().controls_per_hour;
  next_at_ = rate > 0 ? now + random_.exponential(kHour / rate) : kNotDue;
}

Action Seat::open(Seconds now) {
  state_ = State::kWaiting;
  const bool first_in_seat = visit_.viewer < audience_->seats();
  if (spec().start == AudienceSpec::Start::kLive) {
    return {Action::Kind::kOpen,
            timeline().is_growing(to_date(now)) ? clamp_to_film(film_length()) : 0};
  }
  const bool together = first_in_seat && spec().start == AudienceSpec::Start::kTogether;
  return {Action::Kind::kOpen, clamp_to_film(together ? now : start_)};
}

Action Seat::begin_control(Seconds now, const ControlSpec& control) {
  control_ = &control;
  presses_left_ = static_cast<int>(random_.between(control.presses.low, control.presses.high + 1));
  return press(now);
}

Action Seat::press(Seconds now) {
  const ControlSpec& control = *control_;
  state_ = State::kInControl;
  --presses_left_;
  Action action;
  switch (control.kind) {
    case ControlSpec::Kind::kPause:
      next_at_ = now + control.lasts(random_);
      return {Action::Kind::kPause};
    case ControlSpec::Kind::kScan:
      next_at_ = now + control.lasts(random_);
      return {Action::Kind::kScan, 0, control.speed};
    case ControlSpec::Kind::kReboot:
      state_ = State::kWaiting;
      return {Action::Kind::kReboot, control.lasts.high > 0 ? control.lasts(random_) : 0};
    case ControlSpec::Kind::kSkip:
      action = {Action::Kind::kSkip, control.by(random_)};
      break;
    case ControlSpec::Kind::kJump:
      action = {Action::Kind::kJump,
                clamp_to_film(control.to.value_or(Draw{0, film_length()})(random_))};
      break;
    case ControlSpec::Kind::kBookmark:
      action = {Action::Kind::kBookmark};
      break;
  }
  if (presses_left_ > 0) {
    next_at_ = now + control.every(random_);
  } else {
    watch(now);
  }
  return action;
}

Seconds Seat::clamp_to_film(Seconds position) const {
  return std::clamp(position, 0.0, timeline().time_of(timeline().extent.last()));
}

}  // namespace kvod::lab
