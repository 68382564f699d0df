#pragma once

#include <cstdint>
#include <mutex>

#include "base/core/time.h"

namespace kvod::store {

// The store's revision, as any of a process's clients last read it. Watches are measured against
// it, and so need no reads of their own.
class LatestRevision {
 public:
  struct Reading {
    Time asked;
    std::int64_t revision = 0;
  };

  // By time and not by number, since a store that is made anew counts from the start.
  void hear(Reading reading) {
    const std::scoped_lock lock(mutex_);
    if (reading.asked > latest_.asked) latest_ = reading;
  }
  Reading get() const {
    const std::scoped_lock lock(mutex_);
    return latest_;
  }

 private:
  mutable std::mutex mutex_;
  Reading latest_;
};

}  // namespace kvod::store
