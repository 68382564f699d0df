#pragma once

#include "base/os/sibling_times.h"

namespace kvod::io {

// The share of this process's cores that its cluster fills. Nodes that share a machine can fill it
// while each of them has little to do, and their threads wait long only once it is too late.
class CoreMeter {
 public:
  using Processes = std::map<pid_t, os::SiblingTimes>;

  // Since the last call. `cores`: how many the process may run on.
  double read(Time now, Processes processes, std::size_t cores);
  double share() const { return share_; }  // as it was last read

 private:
  Processes last_;
  Time read_at_;
  double share_ = 0;
};

}  // namespace kvod::io
