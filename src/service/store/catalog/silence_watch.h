#pragma once

#include <thread>

#include "service/store/store_config.h"

namespace kvod::store {

// Takes an Enrolment's entry out of the store once it has been silent for its `gone_after`. Only
// time in which the store answers is counted, on this machine's own clock. A lease would not do:
// each new leader gives it its whole time again, and one that wakes from a pause may revoke it at
// once.
class SilenceWatch {
 public:
  explicit SilenceWatch(const StoreConfig& config);

 private:
  std::jthread thread_;
};

}  // namespace kvod::store
