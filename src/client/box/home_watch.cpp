#include "client/box/home_watch.h"

#include <algorithm>

#include "base/core/backoff.h"
#include "client/box/timing.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLasting = 30s;  // a return that lasts so long has succeeded
constexpr int kLongestWait = 8;     // times the first

}  // namespace

HomeWatch::HomeWatch(Time now, std::uint64_t seed) : random_(seed) { wait(now, 0); }

void HomeWatch::receive(Time now, const wire::Beacon& beacon) {
  if (!beacon.serving() || beacon.busy() || !heard(now)) steady_since_ = now;
  beacons_.heard(now);
}

bool HomeWatch::due(Time now, bool hears_beacons) const {
  if (now < not_before_) return false;
  return heard(now) ? now >= steady_since_ + steady_for_ : !hears_beacons;
}

void HomeWatch::left(Time now) {
  relapses_ = now < returned_at_ + kLasting ? relapses_ + 1 : 0;
  wait(now, 2 * relapses_);
}

// Asking costs home a block or two and the viewer nothing, so the wait does not go on growing.
void HomeWatch::not_taken_back(Time now) { wait(now, std::max(1, relapses_)); }

void HomeWatch::wait(Time now, int doublings) {
  steady_since_ = now;
  steady_for_ = to_duration(random_.between(kSoonestHome, kLatestHome));
  not_before_ = now + Backoff{steady_for_, kLongestWait * steady_for_}.ceiling(doublings);
}

}  // namespace kvod::box
