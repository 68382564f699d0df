#pragma once

#include <cstdint>
#include <string_view>

#include "base/core/time.h"

namespace kvod::store {

// Follows one etcd's compactions through its metrics, which tell when one is ordered and when one
// ends, but not how many wait.
class Compactions {
 public:
  // Call more often than compactions are ordered.
  void observe(std::string_view metrics);

  std::uint64_t finished() const { return finished_; }
  Seconds last_took() const { return last_took_; }
  // Those that were ordered before the one under way has ended. Their old values pile up.
  std::uint64_t waiting() const { return unfinished_ > 0 ? unfinished_ - 1 : 0; }

 private:
  double revision_ = 0;  // up to which the last was ordered; 0 before the first look
  std::uint64_t unfinished_ = 0;
  std::uint64_t finished_ = 0;
  Seconds spent_ = 0;
  Seconds last_took_ = 0;
};

}  // namespace kvod::store
