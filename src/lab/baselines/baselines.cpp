#include "lab/baselines/baselines.h"

#include <fmt/core.h>
#include <tbb/task_arena.h>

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

Seconds cache_size(const ClusterSpec& cluster) { return cluster.synch_buffer + cluster.flash; }

// Where kvod's flash knows the past, the caches too have been through the evening before.
Series run_caches(const Audience& audience, const Demand& demand, const Demand& yesterday,
                  int thread) {
  const Scenario& scenario = audience.scenario();
  // Short against the time that a piece stays in the cache, unless that would be too much work.
  const Seconds affordable = audience.seats() * scenario.duration / kMostCacheUses;
  const Seconds piece =
      std::clamp(std::max(memory_per_viewer(audience) / 10, affordable), 0.5, 4.0);
  Series misses;
  for (int node = thread; node < scenario.cluster.access_nodes; node += kThreadsEach) {
    const auto plays = [node](const Demand& all) {
      return std::ranges::equal_range(all.plays, static_cast<std::uint32_t>(node), {}, &Play::node);
    };
    misses.merge(lru_cache(plays(demand), cache_size(scenario.cluster), piece, scenario.duration,
                           plays(yesterday)));
  }
  return misses;
}

template <typename Work>
auto on_threads(const Work& work) {
  using Result = decltype(work(0));
  std::array<std::future<Result>, kThreadsEach> parts;
  for (int thread = 0; thread < kThreadsEach; ++thread) {
    parts[thread] = std::async(std::launch::async, work, thread);
  }
  Result whole;
  for (std::future<Result>& part : parts) whole.merge(part.get());
  return whole;
}

std::vector<Baseline> with_scans(std::vector<Baseline> baselines, const Demand& demand) {
  Series scans;
  for (const Play& scan : demand.scans) scans.add_level(scan.from, scan.until, scan.streams);
  for (Baseline& baseline : baselines) baseline.server_streams.merge(scans);
  return baselines;
}

std::vector<Baseline> caches_for(const Audience& audience, const Demand& demand) {
  const Scenario& scenario = audience.scenario();
  const bool warm = scenario.cluster.flash > 0 && scenario.past && scenario.past->evenings > 0;
  const Demand yesterday = warm ? earlier_demand(audience, 1) : Demand{};
  std::vector<Baseline> caches = with_scans(
      {{"lru_cache", "LRU edge cache",
        on_threads([&](int thread) { return run_caches(audience, demand, yesterday, thread); })},
       {"fixed_cache", "Edge cache with the best fixed contents",
        fixed_cache(audience, demand, cache_size(scenario.cluster))}},
      demand);
  const Series fair = tbb::task_arena(kThreadsEach).execute([&] {
    return fair_cache(audience, demand, scenario.cluster.box_buffer - kLeastBoxBuffer);
  });
  caches.push_back({"fair_cache", "Fair cache: fixed, with intervals and box memory", fair});
  return caches;
}

}  // namespace

std::vector<Baseline> compute_caches(const Audience& audience) {
  return caches_for(audience, demand_of(audience));
}

std::vector<Baseline> compute_baselines(const Audience& audience) {
  const Scenario& scenario = audience.scenario();
  const Demand demand = demand_of(audience);
  auto caches = std::async(std::launch::async, [&] { return caches_for(audience, demand); });
  const Sampled sampled =
      on_threads([&](int thread) { return sample_instants(audience, demand, thread); });
  Series unshared;
  for (const Play& play : demand.plays) unshared.add_level(play.from, play.until, play.streams);

  const auto* const best =
      std::ranges::min_element(sampled.textbook, {}, [&](const Series& streams) {
        return streams.mean(scenario.measure_from, scenario.duration);
      });
  const Seconds interval =
      kIntervals[best - sampled.textbook.begin()] * memory_per_viewer(audience);
  std::vector<Baseline> baselines = {
      {"one_stream_a_viewer", "One stream a viewer", unshared},
      {"interval_caching", "Interval caching at each node, filled for free",
       sampled.interval_caching},
      {"textbook", fmt::format("Textbook Split-and-Merge, batched every {:.3g} s", interval),
       *best},
      {"ideal_grouping", "Ideal grouping of one instant", sampled.ideal},
      {"ideal_grouping_with_boxes", "Ideal grouping, with box memory", sampled.ideal_with_boxes}};
  baselines = with_scans(std::move(baselines), demand);
  std::ranges::move(caches.get(), std::inserter(baselines, baselines.begin() + 1));
  return baselines;
}

}  // namespace kvod::lab
