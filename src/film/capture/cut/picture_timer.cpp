#include "film/capture/cut/picture_timer.h"

namespace kvod::capture {
namespace {

constexpr std::size_t kMostHeld = 128;  // two timestamps at the highest rate, with some to spare
// A loss or a jump of the clock spoils one pace, so the median of a few is taken.
constexpr std::size_t kPaces = 5;
constexpr Seconds kLongestRest = 1;  // between pictures
constexpr Seconds kLeastJump = 0.1;

int fields_of(const Picture& picture) { return 2 + std::max(picture.frame->repeat_pict, 0); }

}  // namespace

void PictureTimer::pass(Picture picture, std::deque<Picture>& timed) {
  const Ticks stamp = picture.coded->pts;
  const bool is_stamped = stamp != AV_NOPTS_VALUE;
  // No pace is measured across a break or a jump, and no picture is timed back across a jump.
  const Stamp last = std::exchange(last_, picture.stamp);
  const bool jumps = last.reception.run != last_.reception.run;
  if (is_stamped && jumps) held_.clear();
  if (is_stamped && (jumps || last_.arrival > after(last.arrival, kLongestRest))) {
    last_stamp_.reset();
  }
  // A jump that is shorter than the time between two timestamps begins no run, yet the sound has
  // two stretches for one time.
  if (is_stamped && last_stamp_ && !paces_.empty() &&
      seconds_of(ticks_between(stamp, time_of(fields_))) > kLeastJump) {
    went_back_ = picture.stamp.arrival;
  }
  picture.stamp.reception.run_since = std::max(picture.stamp.reception.run_since, went_back_);
  if (is_stamped) measure(stamp);
  const std::int64_t since_stamp = std::exchange(fields_, fields_ + fields_of(picture));
  if (paces_.empty() && (!is_stamped || !held_.empty())) {
    held_.push_back(std::move(picture));
    if (held_.size() > kMostHeld) held_.pop_front();
    return;
  }
  std::int64_t ago = 0;
  for (const Picture& earlier : held_) ago += fields_of(earlier);
  for (Picture& earlier : std::exchange(held_, {})) {
    const Ticks own = earlier.coded->pts;
    earlier.stamp.pts = own != AV_NOPTS_VALUE ? own : time_of(-ago);
    ago -= fields_of(earlier);
    timed.push_back(std::move(earlier));
  }
  picture.stamp.pts = is_stamped ? stamp : time_of(since_stamp);
  timed.push_back(std::move(picture));
}

void PictureTimer::rewind_to(Ticks time) {
  last_stamp_ = time;
  fields_ = 2;
}

void PictureTimer::measure(Ticks stamp) {
  const Ticks passed = ticks_between(last_stamp_.value_or(stamp), stamp);
  if (passed > 0 && fields_ > 0) {
    paces_.push_back(static_cast<double>(passed) / static_cast<double>(fields_));
    if (paces_.size() > kPaces) paces_.pop_front();
  }
  last_stamp_ = stamp;
  fields_ = 0;
}

Ticks PictureTimer::time_of(std::int64_t fields) const {
  ensure(!paces_.empty(), "a picture is timed only once the pace is known");
  std::vector<double> paces(paces_.begin(), paces_.end());
  std::ranges::sort(paces);
  return wrap(last_stamp_.value_or(0) +
              std::llround(paces[(paces.size() - 1) / 2] * static_cast<double>(fields)));
}

}  // namespace kvod::capture
