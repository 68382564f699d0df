#include "service/sharing/access/regroup_agenda.h"

#include "base/core/random.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

// Longer than a neighborhood takes to land, and short enough that the buffer holds the extra film.
constexpr Duration kLongestPutOff = 3s;
constexpr Seconds kShortestStep = 0.1;
constexpr Seconds kLongestStep = 0.9;
// A node that is short of time leaves its sharing as it is for this long, or up to three times so.
constexpr Seconds kSharingWaits = 5;
// Another node's change matters less than one of this node's own.
constexpr int kNewsWaitsLonger = 6;
constexpr Seconds kShortestReview = 2;
constexpr Seconds kLongestReview = 30;

}  // namespace

Duration regroup_after(const Film& film) {
  const auto viewers = static_cast<std::int64_t>(film.viewers.size());
  return std::min<Duration>(kRegroupAfter + viewers * 5ms, 1s);
}

void RegroupAgenda::note(Film& film, Cause cause, Time now) {
  Duration within = (cause == Cause::kNews ? kNewsWaitsLonger : 1) * regroup_after(film);
  if (cause >= Cause::kChance && limits_.short_of_time) {
    within += to_duration(kSharingWaits * draw_delay(film, 1, 3));
  }
  add(film, now + within, cause == Cause::kChange ? 0s : kLongestPutOff);
}

void RegroupAgenda::review_later(Film& film, Seconds stream_worth, Time now) {
  const Seconds within = std::clamp(stream_worth / 4, kShortestReview, kLongestReview);
  add(film, now + to_duration(within), kLongestPutOff);
}

void RegroupAgenda::add(Film& film, Time at, Duration may_wait) {
  if (at == kNever) return;
  at = std::max(at, film.rests_until);
  film.regroup_latest = std::min(film.regroup_latest, at + may_wait);
  if (at >= film.regroup_at) return;
  film.regroup_at = at;
  queue_.add(at, film.id);
}

RegroupAgenda::Entry RegroupAgenda::take() {
  const Time at = queue_.next();
  return {queue_.take(), at};
}

bool RegroupAgenda::put_off(Film& film, Time now) {
  if (now >= film.regroup_latest) return false;
  const Seconds step = draw_delay(film, kShortestStep, kLongestStep);
  film.regroup_at = std::min(now + to_duration(step), film.regroup_latest);
  queue_.add(film.regroup_at, film.id);
  return true;
}

Seconds RegroupAgenda::draw_delay(const Film& film, Seconds least, Seconds most) const {
  return Random(raw(film.id), raw(limits_.id)).between(least, most);
}

}  // namespace kvod::sharing
