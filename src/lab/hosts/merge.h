#pragma once

#include <filesystem>
#include <vector>

#include "lab/hosts/box_host.h"
#include "lab/report/report.h"
#include "operate/cluster/cluster.h"

namespace kvod::lab {

// Checks a box host's history in `out`, and leaves what merge_results needs of it in `folder`.
void leave_results(const std::filesystem::path& out, const Slice& slice,
                   const std::filesystem::path& folder);

struct Results {
  std::vector<std::filesystem::path>
      folders;                   // searched, at any depth, for digests and usage files
  std::filesystem::path faults;  // `fault` and `healed` lines, as in a history
  std::int64_t start_unix_s = 0;
};

// Makes one run in `out` from what many machines brought back, and assesses it. Throws Error if a
// box host or a node is not accounted for, as a run with parts left out would look too good.
Report merge_results(const Scenario& scenario, const cluster::Cluster& cluster,
                     const Results& results, const std::filesystem::path& out);

}  // namespace kvod::lab
