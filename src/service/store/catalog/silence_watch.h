#pragma once

#include <thread>

#include "service/store/store_config.h"

namespace kvod::store {

// Takes a server out of the directory once it has been silent for `gone_after`. Its lease would do
// that too, but each new leader of the store gives every lease its whole time again. Only time in
// which the store answers is counted, on this machine's own clock.
class SilenceWatch {
 public:
  SilenceWatch(const StoreConfig& config, Duration gone_after);

 private:
  std::jthread thread_;
};

}  // namespace kvod::store
