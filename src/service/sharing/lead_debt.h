#pragma once

#include <algorithm>
#include <cstddef>

#include "base/core/time.h"
#include "service/sharing/messages.h"

namespace kvod::sharing {

// A reservation pays for normal speed, but a stream starts by owing its rider a lead, which only
// unreserved capacity can pay. New starts wait while much is owed, or viewers who are playing
// would. The debt is only a forecast, blind to repair and to leads that a failure has used up, so
// they also wait while transport is in fact behind.
class LeadDebt {
 public:
  LeadDebt(double streams, const Streams& transport) : streams_(streams), transport_(transport) {}

  void add(Seconds now, std::size_t reserved, Seconds lead) {
    owed_ = owed(now, reserved) + std::clamp(lead, 0.0, kLongestLead);
    at_ = now;
  }
  // A rebooted box has no picture to go on with, so it goes before the controls that wait.
  bool bearable(Seconds now, std::size_t reserved, Priority priority, Seconds promised = 0) const {
    const Seconds within = priority == Priority::kReboot ? 2 * kRepaidWithin : kRepaidWithin;
    return priority == Priority::kFailover ||
           (keeps_up(now, priority) && owed(now, reserved) + promised <= within * spare(reserved));
  }
  bool keeps_up(Seconds now, Priority priority) const {
    const Seconds arrears = transport_.arrears(now);
    // Waiting has not cured a long shortage, and an admitted viewer must be served in the end.
    const bool chronic = arrears > kChronic && priority <= Priority::kOverdue;
    return priority == Priority::kFailover || chronic ||
           arrears <= (priority == Priority::kReboot ? kSlightArrears : 0);
  }

 private:
  static constexpr Seconds kRepaidWithin = 0.5;
  static constexpr Seconds kLongestLead = 60;  // so that one absurd ask cannot bar starts for good
  static constexpr Seconds kSlightArrears = 0.2;
  static constexpr Seconds kChronic = 8;
  static constexpr double kUsable = 0.97;

  double spare(std::size_t reserved) const {
    return std::max(kUsable * streams_ - static_cast<double>(reserved), 0.01 * streams_);
  }
  Seconds owed(Seconds now, std::size_t reserved) const {
    return owed_ == 0 ? 0 : std::max(0.0, owed_ - (now - at_) * spare(reserved));
  }

  double streams_;
  const Streams& transport_;
  Seconds owed_ = 0;
  Seconds at_ = 0;
};

}  // namespace kvod::sharing
