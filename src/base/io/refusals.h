#pragma once

#include <cstdint>
#include <mutex>

#include "base/core/address.h"

namespace kvod::io {

struct Refusal {
  Address address;  // the destination, or the group
  int error = 0;    // an errno
};

// Counts what the kernel would not do, and keeps its latest reason. Any thread may call it.
class Refusals {
 public:
  void add(Refusal refusal, std::uint64_t count = 1) {
    const std::lock_guard lock(mutex_);
    count_ += count;
    latest_ = refusal;
  }
  std::uint64_t count() const {
    const std::lock_guard lock(mutex_);
    return count_;
  }
  Refusal latest() const {
    const std::lock_guard lock(mutex_);
    return latest_;
  }

 private:
  mutable std::mutex mutex_;
  std::uint64_t count_ = 0;
  Refusal latest_;
};

}  // namespace kvod::io
