#include "service/flash/speed_limit.h"

#include <algorithm>
#include <utility>

namespace kvod::flash {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLate = 250ms;
constexpr int kTimelyForEachLate = 10;
// Blocks are read a second ahead, so a shorter lag harms nobody and is passed over.
constexpr Duration kLagsFor = 700ms;
constexpr double kBookable = 0.8;  // the rest is for starts, and for draining a queue
constexpr double kOfUse = 0.25;    // of the viewers that it had

constexpr Duration kTrialEvery = 5s;
constexpr double kReadsForEachStream = 0.2;  // which keeps the drive busy for a tenth of a second
constexpr double kFewestReads = 4;
// A drive may be faster for a moment than it can keep up.
constexpr double kMostRise = 1.5;

}  // namespace

void SpeedLimit::finished(Time began, double bytes) {
  bytes_ += bytes;
  ++reads_;
  if (const auto read = pending_.find(began); read != pending_.end()) {
    pending_.erase(read);
    ++timely_;
  } else {
    --late_;
  }
}

void SpeedLimit::review(Time now, double viewers) {
  if (now < reviewed_at_ + kLate) return;
  // The node itself has stood still, and has yet to hear of the reads that are done.
  const bool stood_still = now > std::exchange(reviewed_at_, now) + 2 * kLate;
  const auto recent = stood_still ? pending_.begin() : pending_.upper_bound(now - kLate);
  const auto newly_late = std::distance(pending_.begin(), recent);
  pending_.erase(pending_.begin(), recent);
  late_ += newly_late;
  const int timely = std::exchange(timely_, 0);
  const bool lags = timely == 0 ? late_ > 0 : newly_late * kTimelyForEachLate > timely;
  if (stood_still || !lags) {
    needed_ = std::max(1.0, kOfUse * viewers);
    lagging_since_ = {now, bytes_, reads_};
    return;
  }
  if (now < lagging_since_.at + kLagsFor) return;

  const Mark since = std::exchange(lagging_since_, {now, bytes_, reads_});
  speed_ = std::min(speed_, streams_since(since, now));
  trial_at_ = now + kTrialEvery;
  // Even with no viewer, it would take too long to clear the reads that are waiting.
  const bool swamped = late_ > reads_ - since.reads;
  if (must_prove_ == 0 && (swamped || speed_ < needed_)) must_prove_ = needed_;
}

bool SpeedLimit::is_pressed(Time now) const {
  return !pending_.empty() && now > *pending_.begin() + kLate / 2;
}

int SpeedLimit::begin_trial(Time now) {
  trial_at_ = now + kTrialEvery;
  trial_ = {now, bytes_, reads_};
  const double reads = kReadsForEachStream * std::max(speed_, must_prove_);
  return trying_ = static_cast<int>(std::max(kFewestReads, reads));
}

void SpeedLimit::tried(Time now, double bytes) {
  bytes_ += bytes;
  if (--trying_ > 0 || now > trial_.at + kLate) return;
  const double proven = streams_since(trial_, now);
  if (must_prove_ == 0) {
    speed_ = std::clamp(proven, speed_, kMostRise * speed_ + 1);
  } else if (proven >= must_prove_) {
    speed_ = proven;
    must_prove_ = 0;
  }
  if (viewers() >= most_) forget();
}

void SpeedLimit::forget() {
  speed_ = kNone;
  must_prove_ = 0;
}

double SpeedLimit::viewers() const { return must_prove_ > 0 ? 0 : kBookable * speed_; }

double SpeedLimit::streams_since(const Mark& mark, Time now) const {
  return (bytes_ - mark.bytes) / stream_bytes_ / to_seconds(std::max<Duration>(now - mark.at, 1us));
}

}  // namespace kvod::flash
