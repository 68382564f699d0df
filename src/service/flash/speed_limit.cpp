#include "service/flash/speed_limit.h"

namespace kvod::flash {
namespace {

constexpr Duration kRaisedEvery = std::chrono::seconds(10);
constexpr double kRaisedBy = 1.25;
constexpr double kHopeless = 0.25;  // of its viewers

}  // namespace

void SpeedLimit::review(Time now, double measured, double viewers) {
  if (measured != kNone) {
    calm_since_ = now;
    if (measured < limit_) limit_ = measured <= kHopeless * viewers ? 0 : measured;
  } else if (limit_ != kNone && now >= calm_since_ + kRaisedEvery) {
    calm_since_ = now;
    // A drive that had stopped is tried afresh, as is one that nobody is pressing.
    limit_ = limit_ == 0 || viewers < kHopeless * limit_ ? kNone : kRaisedBy * limit_ + 1;
  }
}

}  // namespace kvod::flash
