#include "base/io/strain_meter.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace kvod::io {

double StrainMeter::read(Time now, Threads threads) {
  // A process that hardly runs would wait as long with less to do.
  constexpr int kMostWaitsPerRun = 5;
  std::vector<os::ThreadTimes> spent;
  Duration in_all{};
  for (const auto& [id, total] : threads) {
    const auto before = last_.find(id);
    if (before == last_.end()) continue;
    spent.push_back(
        {total.running - before->second.running, total.waiting - before->second.waiting});
    in_all += spent.back().running;
  }
  Duration most{};
  for (const auto& [running, waiting] : spent) {
    most = std::max(most, running + std::min(waiting, kMostWaitsPerRun * in_all));
  }
  last_ = std::move(threads);
  return to_seconds(most) / to_seconds(now - std::exchange(read_at_, now));
}

}  // namespace kvod::io
