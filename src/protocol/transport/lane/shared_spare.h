#pragma once

#include <mutex>

#include "protocol/transport/lane/lease_clock.h"

namespace kvod::transport {

// A service group's spare, on which all of a node's lanes draw. One lane's part of it would be
// less than a large title takes, and the boxes that are behind may all be on that lane.
class SharedSpare {
 public:
  explicit SharedSpare(const Hop& hop) : clock_(hop) {}

  void set_rate(Time now, Rate streams) {
    const std::scoped_lock lock(mutex_);
    clock_.set_rate(now, streams);
  }
  Time credit_at() const {
    const std::scoped_lock lock(mutex_);
    return clock_.credit_at();
  }
  void charge(Time now, double bytes) {
    const std::scoped_lock lock(mutex_);
    // Another lane may have ended the lease since this one asked.
    if (clock_.credit_at() != kNever) clock_.charge(now, bytes);
  }

 private:
  mutable std::mutex mutex_;
  LeaseClock clock_;
};

}  // namespace kvod::transport
