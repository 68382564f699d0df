#include "client/box/screen_tracker.h"

#include <algorithm>
#include <utility>

namespace kvod::box {
namespace {

// One part in this many: far more than two crystals differ, and too little to be seen.
constexpr int kMostTrim = 1000;

}  // namespace

ScreenTracker::ScreenTracker(const Cadence& cadence, Decoder decoder)
    : has_clock_(decoder.has_clock),
      delay_(to_duration(decoder.delay)),
      capacity_(cadence.frame_at(decoder.capacity) + 1),
      slack_(std::max<FrameIndex>(1, cadence.frame_at((decoder.capacity - decoder.delay) / 2))) {}

void ScreenTracker::restart(Time now, FrameIndex first) {
  first_ = first;
  named_ = false;
  go_on(now, first);
}

void ScreenTracker::go_on(Time now, FrameIndex next) {
  limit_ = next + capacity_;
  trimmed_at_ = now;
}

bool ScreenTracker::show(FrameIndex frame, FrameIndex handed) {
  if (frame < std::min(first_, handed) || frame > std::max(first_, handed)) return false;
  seen_ = frame;
  named_ = true;
  limit_ = std::max(limit_, frame + capacity_);
  return true;
}

Duration ScreenTracker::trim(Time now, Duration lag) {
  if (!has_clock_) return {};
  const Duration most = (now - std::exchange(trimmed_at_, now)) / kMostTrim;
  return std::clamp(lag - delay_, -most, most);
}

}  // namespace kvod::box
