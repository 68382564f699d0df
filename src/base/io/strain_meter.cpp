#include "base/io/strain_meter.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace kvod::io {
namespace {

// A process that runs for less than this share of one core has little work.
constexpr double kLittleWork = 0.25;
// A cluster that fills less of its cores than this waits mostly for strangers.
constexpr double kMostlyStrangers = 0.5;

// A thread waits for strangers each time that it wakes, and then does all that has gathered. More
// viewers do not lengthen such waits, so they count only once the thread has little sleep left.
double wait_among_strangers(double wait) { return std::max(0.0, 2 * wait - 1); }

}  // namespace

Strain StrainMeter::read(Time now, Threads threads, double cores, double cores_used) {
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
  double ran = to_seconds(in_all) / elapsed / cores;
  double most = ran;
  const bool among_strangers =
      to_seconds(in_all) < kLittleWork * elapsed && cores_used < kMostlyStrangers;
  for (const auto& [running, waiting] : spent) {
    const double waited = to_seconds(waiting) / elapsed;
    const double wait = std::min(among_strangers ? wait_among_strangers(waited) : waited,
                                 kMostWaitsPerRun * to_seconds(in_all) / elapsed);
    const double extra = kExtraForLongWaits * std::max(0.0, wait - kLongWait);
    ran = std::max(ran, to_seconds(running) / elapsed);
    most = std::max(most, to_seconds(running) / elapsed + wait + extra);
  }
  last_ = std::move(threads);
  ran = std::min(ran, 1.0);
  return {.running = ran, .waiting = std::min(most, 1.0) - ran, .cores_used = cores_used};
}

}  // namespace kvod::io
