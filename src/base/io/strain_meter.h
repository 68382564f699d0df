#pragma once

#include "base/core/strain.h"
#include "base/os/thread_times.h"

namespace kvod::io {

// The shares of the time that the process's threads run, and wait for a processor. Long waits count
// extra, so their sum rises before anything is late, even on a machine that is shared.
class StrainMeter {
 public:
  using Threads = std::map<std::string, os::ThreadTimes>;

  // Since the last call. `cores`: how many the process may fill. `cores_used`: the share of them
  // that its whole cluster fills.
  Strain read(Time now, Threads threads, double cores, double cores_used);

 private:
  Threads last_;
  Time read_at_;
};

}  // namespace kvod::io
