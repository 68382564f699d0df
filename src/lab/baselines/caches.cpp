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
    if (steps_.size() > 3 * after_sweep_) {
      absl::erase_if(steps_, [&](const auto& entry) { return entry.second < oldest_; });
      after_sweep_ = steps_.size();
    }
    last_used_in_.push_back(0);
  }

  // Whether it was a hit. `size` is in pieces of one stream, and the same at each use.
  bool use(std::uint64_t piece, double size) {
    const auto step = static_cast<std::uint32_t>(last_used_in_.size() - 1);
    const auto [entry, added] = steps_.try_emplace(piece, step);
    const bool hit = !added && entry->second >= oldest_;
    if (hit) {
      last_used_in_[entry->second] -= size;
    } else {
      held_ += size;
    }
    entry->second = step;
    last_used_in_[step] += size;
    return hit;
  }

 private:
  double capacity_;
  double held_ = 0;
  std::size_t after_sweep_ = 0;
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
      missed += cache.use(std::uint64_t{play.title} << 32 | index, play.streams) ? 0 : play.streams;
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
  std::vector<std::vector<std::pair<Seconds, double>>> intervals(cluster.access_nodes);
  std::vector<const Play*> ahead(cluster.access_nodes);
  double streams = 0;
  for (const Play& play : playing) {
    streams += play.streams;
    const Play* leader = std::exchange(ahead[play.node], &play);
    if (leader != nullptr && leader->title == play.title) {
      intervals[play.node].emplace_back(leader->phase - play.phase, play.streams);
    }
  }
  // Both an interval's size and the stream that it saves go with its title's rate.
  for (auto& at_node : intervals) {
    std::ranges::sort(at_node);
    Seconds room = cluster.synch_buffer;
    for (const auto& [interval, rate] : at_node) {
      room -= interval * rate;
      if (room >= 0) streams -= rate;
    }
  }
  return streams;
}

}  // namespace kvod::lab
