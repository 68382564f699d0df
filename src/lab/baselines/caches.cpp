#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "lab/baselines/designs.h"

namespace kvod::lab {
namespace {

// An LRU cache whose clock moves in steps. It evicts all that was last used in a step together,
// which needs no list, and does so when that brings it nearer to its capacity.
class SteppedCache {
 public:
  explicit SteppedCache(double capacity) : capacity_(capacity) {}

  void begin_step() {
    while (oldest_ < last_used_in_.size() && held_ - last_used_in_[oldest_] / 2 > capacity_) {
      held_ -= last_used_in_[oldest_++];
    }
    if (static_cast<double>(steps_.size()) > 3 * held_) {
      absl::erase_if(steps_, [&](const auto& entry) { return entry.second < oldest_; });
    }
    last_used_in_.push_back(0);
  }

  // Whether it was a hit.
  bool use(std::uint64_t piece) {
    const auto step = static_cast<std::uint32_t>(last_used_in_.size() - 1);
    const auto [entry, added] = steps_.try_emplace(piece, step);
    const bool hit = !added && entry->second >= oldest_;
    if (hit) {
      --last_used_in_[entry->second];
    } else {
      ++held_;
    }
    entry->second = step;
    ++last_used_in_[step];
    return hit;
  }

 private:
  double capacity_;
  double held_ = 0;
  std::uint32_t oldest_ = 0;                                 // the first step not yet evicted
  std::vector<double> last_used_in_;                         // how many pieces, by step
  absl::flat_hash_map<std::uint64_t, std::uint32_t> steps_;  // each piece's last, evicted or not
};

Series misses_of(SteppedCache& cache, std::span<const Play> plays, Seconds piece,
                 Seconds duration) {
  Series misses;
  std::vector<Play> playing;
  for (int step = 0; step * piece < duration; ++step) {
    const Seconds now = (step + 0.5) * piece;
    for (; !plays.empty() && plays.front().from <= now; plays = plays.subspan(1)) {
      playing.push_back(plays.front());
    }
    std::erase_if(playing,
                  [&](const Play& play) { return play.until <= std::min(now, duration - 1e-6); });
    cache.begin_step();
    double missed = 0;
    for (const Play& play : playing) {
      const auto index = static_cast<std::uint32_t>(std::max(0.0, play.phase + now) / piece);
      missed += cache.use(std::uint64_t{play.title} << 32 | index) ? 0 : 1;
    }
    misses.add_level(step * piece, (step + 1) * piece, missed);
  }
  return misses;
}

}  // namespace

Series lru_cache(std::span<const Play> plays, Seconds memory, Seconds piece, Seconds duration,
                 std::span<const Play> earlier) {
  SteppedCache cache(memory / piece);
  if (!earlier.empty()) misses_of(cache, earlier, piece, duration);
  return misses_of(cache, plays, piece, duration);
}

double interval_caching(std::span<const Play> playing, const ClusterSpec& cluster) {
  std::vector<std::vector<Seconds>> intervals(cluster.access_nodes);
  std::vector<const Play*> ahead(cluster.access_nodes);
  for (const Play& play : playing) {
    const Play* leader = std::exchange(ahead[play.node], &play);
    if (leader != nullptr && leader->title == play.title) {
      intervals[play.node].push_back(leader->phase - play.phase);
    }
  }
  auto streams = static_cast<double>(playing.size());
  for (std::vector<Seconds>& at_node : intervals) {
    std::ranges::sort(at_node);
    Seconds room = cluster.synch_buffer;
    for (const Seconds interval : at_node) {
      room -= interval;
      if (room >= 0) --streams;
    }
  }
  return streams;
}

}  // namespace kvod::lab
