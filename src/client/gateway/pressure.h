#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/os/thread_times.h"

namespace kvod::gateway {

// The share of the time that the process's busiest thread runs or waits for a CPU. Unlike lateness,
// it rises before anybody suffers, and unlike CPU time it allows for a machine that is shared. The
// link to the players counts as one more thread, which runs while it sends. Threads that outnumber
// their cores each look light, so the share of all the cores that is in use counts too.
class Pressure {
 public:
  using Times = os::ThreadTimes;
  using Demand = std::map<std::string, Times>;  // each thread's, so far

  static constexpr const char* kLink = "link";

  // From a folder such as /sys/class/net/eth0. An interface that states no speed is never busy.
  static Times read_link(const std::filesystem::path& interface);

  // Returns the share, averaged over the last few samples.
  double sample(Time now, Demand demand, double cores);

 private:
  Time sampled_at_;
  Demand last_;
  double share_ = 0;
};

}  // namespace kvod::gateway
