#include "base/io/core_meter.h"

#include <algorithm>
#include <utility>

namespace kvod::io {

double CoreMeter::read(Time now, Processes processes, std::size_t cores) {
  Seconds ran = 0;
  for (const auto& [id, total] : processes) {
    const auto before = last_.find(id);
    if (before == last_.end() || total.running < before->second.running) continue;
    ran += to_seconds(total.running - before->second.running) * total.on_our_cores;
  }
  last_ = std::move(processes);
  const Seconds elapsed = to_seconds(now - std::exchange(read_at_, now));
  share_ = ran == 0 ? 0 : std::min(ran / elapsed / static_cast<double>(cores), 1.0);
  return share_;
}

}  // namespace kvod::io
