#include "service/capacity/governor.h"

#include <algorithm>

namespace kvod::capacity {
namespace {

using namespace std::chrono_literals;

// Through a shortage no longer than this, newcomers wait their turn, and are not refused.
constexpr Duration kHiccup = 1s;
// After so long a hold-up, boxes have begun to ask whether the node is alive.
constexpr Duration kNoticed = 100ms;
// A hold-up of this length leaves most of a lead.
constexpr Duration kHarmless = 400ms;
// With a third of its time to spare, a node takes so many times a pause to send what fell due in
// it.
constexpr int kCatchUpInPauses = 2;
// The first boxes to leave make this node punctual and its peers busy. The others must still go,
// since their film is already overdue.
constexpr Duration kTimeToLeave = 1s;
// If all were held up together, their links have said so by then.
constexpr Duration kTimeToHearOthers = 600ms;
// Newcomers leave the rest of the cores to a storm, to a failure, and to catching up.
constexpr double kMostOfTheCores = 0.875;
constexpr double kSecondsInTheMean = 3;

}  // namespace

Duration Governor::length_of_beat(Duration lag) {
  return kBeat + std::clamp<Duration>(lag, 0ms, 2 * kBeat);
}

void Governor::review(Time now, const Signs& signs) {
  signs_ = signs;
  const Duration beat = length_of_beat(signs.lag);
  const bool is_short = signs.late || signs.strained;
  short_for_ = std::clamp<Duration>(short_for_ + (is_short ? beat : -beat / 2), 0s, 2 * kHiccup);
  pace_ = judge(now);
}

Governor::Pace Governor::judge(Time now) const {
  if (signs_.limited || signs_.spent) {
    return short_for_ >= kHiccup ? Pace::kOverloaded : Pace::kBusy;
  }
  const bool held_up = signs_.held_up >= kNoticed || now < catches_up_until_;
  return held_up && signs_.crowd ? Pace::kCatchingUp : Pace::kPunctual;
}

void Governor::compare(Time now, const Neighbors& neighbors) {
  neighbors_ = neighbors;
  const bool straggles = is_short_of_time() && neighbors.peers_have_time && neighbors.late_alone;
  straggles_since_ = straggles ? std::min(straggles_since_, now) : kNever;
  if (straggles_since_ <= now - kTimeToHearOthers) aside_until_ = now + kTimeToLeave;
}

void Governor::note_cores_used(double share) {
  cores_used_ += (share - cores_used_) / kSecondsInTheMean;
}

bool Governor::admits_newcomers() const {
  return admits_homecomings() && !neighbors_.fully_booked &&
         (!signs_.crowd || cores_used_ <= kMostOfTheCores);
}

void Governor::stood_still(Time now, Duration pause) {
  catches_up_until_ = now + kCatchUpInPauses * pause;
}

bool Governor::is_held_up() const { return signs_.crowd && signs_.held_up >= kNoticed; }

bool Governor::delays_film(Time now) const {
  return is_short_of_time() && (signs_.limited || signs_.misses_pictures ||
                                signs_.held_up >= kNoticed || now < catches_up_until_);
}

// The boxes' leads cover a hiccup, if all share it. After a standstill they wait for all their
// film.
bool Governor::rations_film(Time now) const {
  return ((pace_ == Pace::kOverloaded) || signs_.misses_pictures) && signs_.limited &&
         now >= catches_up_until_;
}

bool Governor::sheds_streams(Time now) const {
  return signs_.loses_ground && signs_.misses_pictures && signs_.crowd &&
         (signs_.late || is_held_up()) && now >= catches_up_until_;
}

// Servers that are nearly full are never quite punctual, so their film is the judge.
bool Governor::takes_streams_back() const {
  return !signs_.late &&
         (signs_.held_up < kBeat || (signs_.sends_on_time && signs_.held_up < kHarmless));
}

}  // namespace kvod::capacity
