#include "service/capacity/processor_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kvod::capacity {
namespace {

constexpr Seconds kBriefly = 0.4;
// Whoever is let in during a lull stays, so a peak fades only over this long.
constexpr Seconds kPeakFades = 5;
constexpr Seconds kCoresFollowIn = 2.5;
constexpr double kStepBetweenPoints = 1.1;

// So much strain may be no more than the cost of waking up, and says nothing of the work.
constexpr double kIdle = 0.2;
constexpr double kFull = 0.95;
// A loop that wakes every millisecond was measured at 0.35, and no loop wakes more often.
constexpr double kMostOverhead = 0.35;
constexpr double kLeastShareForWork = 0.3;
constexpr double kFarFromCapacity = 6;
constexpr Duration kTimeToHearOfViewers = std::chrono::seconds(10);

template <typename Value>
void blend(Value& mean, Value value, Seconds elapsed, Seconds over) {
  mean += (value - mean) * -std::expm1(-elapsed / over);
}

template <typename Points, typename Point, typename Value>
Value median_of(const Points& points, Value Point::* member) {
  std::vector<Value> values;
  values.reserve(points.size());
  for (const Point& point : points) values.push_back(point.*member);
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void ProcessorMeter::note(Time now, const Strain& strain, const Load& load) {
  const Seconds elapsed = std::min(to_seconds(now - std::exchange(noted_at_, now)), kBriefly);
  const double with_waits = std::min(strain.with_waits(), 1.0);
  // Threads that wait for each other, or are stopped, neither run nor wait for a processor.
  blend(strain_, load.late && with_waits > kIdle / 2 ? 1 : with_waits, elapsed, kBriefly);
  blend(cores_used_, strain.cores_used, elapsed, kCoresFollowIn);
  viewers_ = load.viewers;
  // A late node is doing the work of an earlier time, so its strain says nothing of the present's.
  // Nor does a rush's, which takes all the time that was kept for it and then is over.
  if (load.late || load.rushed) return;
  running_.follow(load.work, std::min(strain.running, 1.0), elapsed);
  with_waits_.follow(load.work, with_waits, elapsed);
  // A node that is idle because its viewers have yet to come back has proved nothing.
  if (now < recalled_until_ || load.away > load.work) return;
  const bool is_idle = load.viewers < kFewestThatStrain || strain_ < kIdle;
  // Controls that wait cost time and count as no work. If that lowered the capacity, more would
  // wait.
  const Rate least = load.holds_controls ? capacity_ : Rate{};
  capacity_ = std::max(least, is_idle ? kAmpleProcessors : running_.capacity());
  contended_ = is_idle ? kAmpleProcessors : with_waits_.capacity();
}

Rate ProcessorMeter::Curve::capacity() const {
  if (peak_.strain < kIdle) return kAmpleProcessors;
  const double fixed = overhead();
  return std::min(kAmpleProcessors, peak_.work * (kFull - fixed) / (peak_.strain - fixed));
}

void ProcessorMeter::Curve::follow(Rate work, double strain, Seconds elapsed) {
  samples_.pop_front();
  samples_.push_back({work, strain});
  const Point usual{median_of(samples_, &Point::work), median_of(samples_, &Point::strain)};
  blend(peak_.work, usual.work, elapsed, usual.work > peak_.work ? kBriefly : kPeakFades);
  blend(peak_.strain, usual.strain, elapsed, usual.strain > peak_.strain ? kBriefly : kPeakFades);
  while (!earlier_.empty() && earlier_.back().work > peak_.work) earlier_.pop_back();
  const Rate last = earlier_.empty() ? kSessionWork : earlier_.back().work;
  if (peak_.work > kStepBetweenPoints * last) earlier_.push_back(peak_);
}

// Where the line through the present and a point of half its work would meet no work at all.
double ProcessorMeter::Curve::overhead() const {
  const auto beyond = std::ranges::upper_bound(earlier_, peak_.work / 2, {}, &Point::work);
  if (beyond == earlier_.begin()) return 0;
  const Point& half = *std::prev(beyond);
  const double for_work = (peak_.strain - half.strain) * (peak_.work / (peak_.work - half.work));
  const double most = std::min(kMostOverhead, (1 - kLeastShareForWork) * peak_.strain);
  return std::clamp(peak_.strain - for_work, 0.0, most);
}

void ProcessorMeter::recall(Time now, Rate capacity) {
  capacity_ = std::min(capacity, kAmpleProcessors);
  recalled_until_ = now + kTimeToHearOfViewers;
}

// It is rounded, so that a file that keeps it seldom changes.
std::optional<Rate> ProcessorMeter::finding() const {
  const bool is_recalled = noted_at_ < recalled_until_;
  if (!is_recalled && capacity_ > kFarFromCapacity * running_.work()) return std::nullopt;
  constexpr double kStepsInADoubling = 8;
  const double steps = std::round(kStepsInADoubling * std::log2(to_streams(capacity_)));
  return from_streams(std::exp2(steps / kStepsInADoubling));
}

}  // namespace kvod::capacity
