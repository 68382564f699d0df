#include "service/sharing/access/regroup_agenda.h"

#include "base/core/random.h"

namespace kvod::sharing {
namespace {

// Longer than a neighborhood takes to land, and short enough that the buffer holds the extra film.
constexpr Duration kLongestPutOff = std::chrono::seconds(3);
// Each title has its own step, so that they do not all fall due as the rush ends.
constexpr Seconds kShortestStep = 0.1;
constexpr Seconds kLongestStep = 0.9;

}  // namespace

void RegroupAgenda::add(Film& film, Time at, Urgency urgency) {
  if (at == kNever) return;
  at = std::max(at, film.rests_until);
  const Time latest = urgency == Urgency::kNeeded ? at : at + kLongestPutOff;
  film.regroup_latest = std::min(film.regroup_latest, latest);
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
  const Seconds step = Random(raw(film.id), raw(node_)).between(kShortestStep, kLongestStep);
  film.regroup_at = std::min(now + to_duration(step), film.regroup_latest);
  queue_.add(film.regroup_at, film.id);
  return true;
}

}  // namespace kvod::sharing
