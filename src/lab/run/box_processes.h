#pragma once

#include <deque>

#include "lab/hosts/box_host.h"
#include "lab/hosts/json_tail.h"
#include "lab/run/core_plan.h"
#include "lab/run/run.h"
#include "operate/cluster/process.h"

namespace kvod::lab {

// An address in the private network for each of the box hosts that a run needs.
std::vector<std::uint32_t> box_host_ips(const Scenario& scenario, const RunOptions& options,
                                        const CorePlan& cores);

// A run's `kvod boxes` processes.
class BoxProcesses {
 public:
  BoxProcesses(const cluster::Cluster& cluster, const RunOptions& options, const CorePlan& cores,
               const std::vector<std::uint32_t>& ips, std::int64_t start_unix_s);

  HostProgress progress();
  // Throws Error if one has failed.
  bool finished();

 private:
  struct Host {
    Host(const std::vector<std::string>& arguments, const std::filesystem::path& log)
        : log(log), process(arguments, log), lines(log) {}

    std::filesystem::path log;
    cluster::Process process;
    JsonTail lines;
    HostProgress progress;
  };

  std::deque<Host> hosts_;
};

}  // namespace kvod::lab
