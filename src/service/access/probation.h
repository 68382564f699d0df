#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/core/backoff.h"

namespace kvod::access {

// A node that several boxes have left for better film has a fault, though it may not see one and a
// single block may pass. It then invites nobody for a while, and for longer at each relapse.
class Probation {
 public:
  void note_flight(Time now, std::size_t sessions) {
    flights_ = 1 + flights_ * std::exp(-to_seconds(now - std::exchange(fled_at_, now)) / kFadesIn);
    if (flights_ < std::max(kFewest, kLeastShare * static_cast<double>(sessions))) return;
    if (now >= until_) {
      relapses_ = now < until_ + kTerm.longest && until_ != Time{} ? relapses_ + 1 : 0;
    }
    until_ = now + kTerm.ceiling(relapses_);
  }

  bool holds(Time now) const { return now < until_; }

 private:
  static constexpr Seconds kFadesIn = 10;
  static constexpr double kFewest = 3.5;  // four, soon after each other
  static constexpr double kLeastShare = 0.02;
  static constexpr Backoff kTerm{std::chrono::seconds(10), std::chrono::minutes(2)};

  double flights_ = 0;
  Time fled_at_{};
  Time until_{};
  int relapses_ = 0;
};

}  // namespace kvod::access
