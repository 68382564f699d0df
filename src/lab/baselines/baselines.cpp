#include "lab/baselines/baselines.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <future>

#include "lab/baselines/designs.h"

namespace kvod::lab {
namespace {

constexpr int kThreadsEach = 4;  // for the caches, and for the instants
constexpr double kMostInstants = 300;
constexpr double kMostCacheUses = 6e8;
constexpr double kMostFixedCacheUses = 3e7;
constexpr Seconds kLeastBoxBuffer = 4;  // what a box needs for its lead
// The batching intervals tried, in units of the synch buffer that there is for each viewer.
constexpr std::array<double, 10> kIntervals = {0.25, 0.5, 1, 1.4, 2, 2.5, 3, 4, 6, 10};

// The designs that are judged by instants spread over the run.
struct Sampled {
  Series interval_caching;
  std::array<Series, kIntervals.size()> textbook;
  Series ideal;
  Series ideal_with_boxes;

  void merge(const Sampled& other) {
    interval_caching.merge(other.interval_caching);
    for (std::size_t index = 0; index < textbook.size(); ++index) {
      textbook[index].merge(other.textbook[index]);
    }
    ideal.merge(other.ideal);
    ideal_with_boxes.merge(other.ideal_with_boxes);
  }
};

Seconds memory_per_viewer(const Audience& audience) {
  const ClusterSpec& cluster = audience.scenario().cluster;
  return cluster.synch_buffer * cluster.access_nodes / std::max<SeatIndex>(1, audience.seats());
}

Seconds cache_size(const ClusterSpec& cluster) { return cluster.synch_buffer + cluster.flash; }

Sampled sample_instants(const Audience& audience, const Demand& demand, int thread) {
  const Scenario& scenario = audience.scenario();
  const Seconds step = std::ceil(scenario.duration / kMostInstants);
  IdealGrouping ideal(scenario.cluster, 0);
  IdealGrouping ideal_with_boxes(scenario.cluster, scenario.cluster.box_buffer - kLeastBoxBuffer);
  Sampled sampled;
  for (int instant = thread; instant * step < scenario.duration; instant += kThreadsEach) {
    const Seconds from = instant * step;
    const Seconds until = std::min(from + step, scenario.duration);
    const Seconds now = (from + until) / 2;
    const std::vector<Play> playing = demand.playing_at(now);
    sampled.interval_caching.add_level(from, until, interval_caching(playing, scenario.cluster));
    for (std::size_t index = 0; index < kIntervals.size(); ++index) {
      const Seconds interval = kIntervals[index] * memory_per_viewer(audience);
      sampled.textbook[index].add_level(from, until,
                                        textbook_split_and_merge(playing, now, interval, audience));
    }
    sampled.ideal.add_level(from, until, ideal.streams(playing));
    sampled.ideal_with_boxes.add_level(from, until, ideal_with_boxes.streams(playing));
  }
  return sampled;
}

Series run_caches(const Audience& audience, const Demand& demand, int thread) {
  const Scenario& scenario = audience.scenario();
  // Short against the time that a piece stays in the cache, unless that would be too much work.
  const Seconds affordable = audience.seats() * scenario.duration / kMostCacheUses;
  const Seconds piece =
      std::clamp(std::max(memory_per_viewer(audience) / 10, affordable), 0.5, 4.0);
  Series misses;
  for (int node = thread; node < scenario.cluster.access_nodes; node += kThreadsEach) {
    const auto plays =
        std::ranges::equal_range(demand.plays, static_cast<std::uint32_t>(node), {}, &Play::node);
    misses.merge(lru_cache(plays, cache_size(scenario.cluster), piece, scenario.duration));
  }
  return misses;
}

Series run_fixed_cache(const Audience& audience, const Demand& demand) {
  const Scenario& scenario = audience.scenario();
  const Seconds piece = std::max(1.0, audience.seats() * scenario.duration / kMostFixedCacheUses);
  return fixed_cache(demand.plays, cache_size(scenario.cluster), piece);
}

template <typename Result>
Result on_threads(Result (*work)(const Audience&, const Demand&, int), const Audience& audience,
                  const Demand& demand) {
  std::array<std::future<Result>, kThreadsEach> parts;
  for (int thread = 0; thread < kThreadsEach; ++thread) {
    parts[thread] =
        std::async(std::launch::async, work, std::cref(audience), std::cref(demand), thread);
  }
  Result whole;
  for (std::future<Result>& part : parts) whole.merge(part.get());
  return whole;
}

}  // namespace

std::vector<Baseline> compute_baselines(const Audience& audience) {
  const Scenario& scenario = audience.scenario();
  const Demand demand = demand_of(audience);
  auto caches =
      std::async(std::launch::async, [&] { return on_threads(run_caches, audience, demand); });
  auto fixed = std::async(std::launch::async, [&] { return run_fixed_cache(audience, demand); });
  const Sampled sampled = on_threads(sample_instants, audience, demand);
  Series unshared;
  for (const Play& play : demand.plays) unshared.add_level(play.from, play.until);

  const auto* const best =
      std::ranges::min_element(sampled.textbook, {}, [&](const Series& streams) {
        return streams.mean(scenario.measure_from, scenario.duration);
      });
  const Seconds interval =
      kIntervals[best - sampled.textbook.begin()] * memory_per_viewer(audience);
  std::vector<Baseline> baselines = {
      {"one_stream_a_viewer", "One stream a viewer", unshared},
      {"lru_cache", "LRU edge cache", caches.get()},
      {"fixed_cache", "Edge cache with the best fixed contents", fixed.get()},
      {"interval_caching", "Interval caching at each node, filled for free",
       sampled.interval_caching},
      {"textbook", fmt::format("Textbook Split-and-Merge, batched every {:.3g} s", interval),
       *best},
      {"ideal_grouping", "Ideal grouping of one instant", sampled.ideal},
      {"ideal_grouping_with_boxes", "Ideal grouping, with box memory", sampled.ideal_with_boxes}};
  for (Baseline& baseline : baselines) baseline.server_streams.merge(demand.scans);
  return baselines;
}

}  // namespace kvod::lab
