#include "service/access/changeover.h"

#include <algorithm>
#include <cmath>

namespace kvod::access {
namespace {

// A box begins a slow start on so much film, which may begin at a block's last frame.
constexpr Seconds kSlowCushion = 0.9;
constexpr double kLargeBlock = 2;  // times the mean
constexpr Seconds kTimeToGrant = 0.1;
constexpr Seconds kSureLead = 1.5;  // that every box comes to hold
// A picture that has not gained its lead by then has some other trouble, which a jump may end.
constexpr Duration kLongestWait = std::chrono::seconds(4);

bool starts_slowly(Rate title, Rate line) {
  return title > kOneStream && line < to_streams(title) * sharing::kUsualLine;
}

Seconds time_to_start(const Session& session, Rate line) {
  const Seconds block = session.cadence.block_length();
  return kTimeToGrant +
         (1 + std::ceil(kSlowCushion / block)) * kLargeBlock * block * (session.rate / line);
}

}  // namespace

Time changeover_at(const Session& session, const Timeline& timeline, Rate line,
                   const wire::Want& want) {
  const wire::Command& picture = want.current();
  if (!starts_slowly(session.rate, line) || !want.has_current() || !want.has_next() ||
      picture.mode() != wire::PLAY || picture.in_hand_until() >= timeline.blocks()) {
    return {};
  }
  const Seconds in_hand =
      timeline.start_of(std::max(0, picture.in_hand_until())) - timeline.time_of(picture.frame());
  // A picture that has stopped has nothing to lose, unless a start is about to take its place.
  const bool has_stopped = in_hand <= 0 && picture.number() >= session.granted;
  const bool lasts = in_hand >= std::min(time_to_start(session, line), kSureLead);
  return has_stopped || lasts ? Time{} : session.granted_at + kLongestWait;
}

}  // namespace kvod::access
