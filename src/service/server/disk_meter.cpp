#include "service/server/disk_meter.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace kvod::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOverdue = 1s;
constexpr Duration kReviewEvery = 250ms;
constexpr int kTimelyForEachOverdue = 10;
constexpr double kMargin = 0.9;
constexpr double kGrowth = 1.1;
constexpr double kFreshStart = 0.25;  // of the budget, for a disk that had hung

}  // namespace

void DiskMeter::finished(Time began, double bytes) {
  const auto read = pending_.find(began);
  if (read == pending_.end()) return;
  pending_.erase(read);
  ++timely_;
  timely_bytes_ += bytes;
}

void DiskMeter::advance(Time now) {
  if (now < reviewed_at_ + kReviewEvery) return;
  const Duration elapsed = now - std::exchange(reviewed_at_, now);
  const int timely = std::exchange(timely_, 0);
  const double rate = std::exchange(timely_bytes_, 0) / to_seconds(elapsed);
  // The server itself has stood still, and has yet to hear of the reads that are done.
  if (elapsed > 2 * kReviewEvery) return;

  const auto recent = pending_.upper_bound(now - kOverdue);
  const auto overdue = std::distance(pending_.begin(), recent);
  pending_.erase(pending_.begin(), recent);
  const bool keeps_up = pending_.empty() || *pending_.begin() > now - kReviewEvery;
  if (overdue * kTimelyForEachOverdue > timely) {
    capacity_ = std::min(capacity_, kMargin * rate);
  } else if (timely > 0 && keeps_up) {
    capacity_ = capacity_ > 0 ? kGrowth * capacity_ : kFreshStart * budget_;
    if (capacity_ >= budget_) capacity_ = std::numeric_limits<double>::infinity();
  }
}

Troubles DiskMeter::troubles() const {
  if (!is_limited()) return {};
  if (capacity_ == 0) {
    return {
        {"disk_slow", "its disk answers no read within a second, so it has given up its streams"}};
  }
  return {
      {"disk_slow", fmt::format("its disk has been slow, so it takes only {:.0f}% of its streams",
                                100 * capacity_ / budget_)}};
}

}  // namespace kvod::server
