#include "base/io/strain_meter.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace kvod::io {

double StrainMeter::read(Time now, Threads threads, std::size_t cores) {
  // A process that hardly runs would wait as long with less to do.
  constexpr int kMostWaitsPerRun = 5;
  // On shared cores, waiting hardly grows until they are nearly full. A thread that waits for a
  // quarter of the time has found them three quarters full, and at half they have nothing left.
  constexpr double kLongWait = 0.25;
  constexpr double kExtraForLongWaits = 2;
  std::vector<os::ThreadTimes> spent;
  Duration in_all{};
  for (const auto& [id, total] : threads) {
    const auto before = last_.find(id);
    if (before == last_.end()) continue;
    spent.push_back(
        {total.running - before->second.running, total.waiting - before->second.waiting});
    in_all += spent.back().running;
  }
  const Seconds elapsed = to_seconds(now - std::exchange(read_at_, now));
  // Threads that take turns on few cores can fill them, and yet seldom wait for each other.
  double most = to_seconds(in_all) / elapsed / static_cast<double>(cores);
  for (const auto& [running, waiting] : spent) {
    const double wait = to_seconds(std::min(waiting, kMostWaitsPerRun * in_all)) / elapsed;
    const double extra = kExtraForLongWaits * std::max(0.0, wait - kLongWait);
    most = std::max(most, to_seconds(running) / elapsed + wait + extra);
  }
  last_ = std::move(threads);
  return std::min(most, 1.0);
}

}  // namespace kvod::io
