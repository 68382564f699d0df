#include "client/gateway/pressure.h"

#include <fstream>

namespace kvod::gateway {

Pressure::Times Pressure::read_link(const std::filesystem::path& interface) {
  double mbit_s = 0;
  double bytes = 0;
  std::ifstream(interface / "speed") >> mbit_s;
  std::ifstream(interface / "statistics/tx_bytes") >> bytes;
  return {mbit_s > 0 ? to_duration(8 * bytes / (1e6 * mbit_s)) : Duration()};
}

double Pressure::sample(Time now, Demand demand, double cores) {
  constexpr double kWeight = 0.3;
  Duration most{};
  Duration in_all{};
  for (const auto& [thread, total] : demand) {
    if (!last_.contains(thread)) continue;
    const Duration running = total.running - last_[thread].running;
    const Duration waiting = total.waiting - last_[thread].waiting;
    // A thread that hardly runs would wait as long with fewer viewers.
    most = std::max(most, running + std::min(waiting, 3 * running));
    if (thread != kLink) in_all += running;
  }
  most = std::max(most, std::chrono::duration_cast<Duration>(in_all / cores));
  share_ += kWeight * (std::min(1.0, to_seconds(most) / to_seconds(now - sampled_at_)) - share_);
  sampled_at_ = now;
  last_ = std::move(demand);
  return share_;
}

}  // namespace kvod::gateway
