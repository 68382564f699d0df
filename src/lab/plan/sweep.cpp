#include "lab/plan/sweep.h"

#include <fmt/core.h>

#include <cmath>

#include "lab/baselines/baselines.h"
#include "lab/plan/plan.h"
#include "service/sharing/server_policy.h"

namespace kvod::lab::plan {
namespace {

Purchase purchase(const Scenario& scenario, const Prices& prices, double streams, int servers) {
  const ClusterSpec& cluster = scenario.cluster;
  const double gb_per_s = scenario.stream_bytes_per_s() / 1e9;
  const double each_node =
      gb_per_s * (cluster.synch_buffer * prices.memory_gb + cluster.flash * prices.flash_tb / 1000);
  return {streams, servers, servers * prices.server + cluster.access_nodes * each_node};
}

// A cache is given the benefit of every doubt: no repair, no lead, and servers that run full.
void add_caches(const Scenario& scenario, const Prices& prices, SizingPoint& point) {
  Report report;
  report.facts.measure_from = scenario.measure_from;
  report.facts.duration = scenario.duration;
  for (const Baseline& cache : compute_caches(audience_of(scenario))) {
    const double streams = report.busiest_minute(cache.server_streams);
    const auto full =
        static_cast<std::size_t>(std::ceil(streams / scenario.cluster.server_streams));
    ClusterSpec cluster = scenario.cluster;
    cluster.servers = std::max(2, cluster.sites);
    while (
        std::cmp_less(cluster.servers - FailureDomains(cluster.directory()).most_servers(), full)) {
      ++cluster.servers;
    }
    const int servers = cluster.servers;
    point.caches.push_back({cache.key, cache.label, purchase(scenario, prices, streams, servers)});
  }
}

std::optional<SizingPoint> size_for(Scenario scenario, const Prices& prices, int threads) {
  // With budgets too wide to refuse anyone, the plan shows what the audience would take.
  constexpr double kAmple = 100;
  const double server_streams = scenario.cluster.server_streams;
  const Seconds synch_buffer = scenario.cluster.synch_buffer;
  scenario.cluster.server_streams *= kAmple;
  scenario.faults.clear();
  const Report report = plan(scenario, threads);
  if (report.tally.sessions_refused > 0) {
    fmt::print(stderr,
               "synch_buffer_s = {} is left out of the sweep: the access nodes refuse viewers, "
               "however many servers there are. Give them more buffer or more access_streams.\n",
               synch_buffer);
    return std::nullopt;
  }
  const double reserved = report.counters.at("server_reserved_total_max");
  const auto admits = [&](int servers) {
    scenario.cluster.servers = servers;
    const sharing::ServerLimits limits{.streams = from_streams(server_streams),
                                       .servers = servers,
                                       .domains = FailureDomains(scenario.cluster.directory())};
    return to_streams(sharing::server_ceiling(limits)) * servers;
  };
  int servers = std::max(2, scenario.cluster.sites);
  while (admits(servers) < reserved) ++servers;
  return SizingPoint{
      synch_buffer, scenario.cluster.flash,
      purchase(scenario, prices, report.busiest_minute(report.tally.server_streams), servers)};
}

}  // namespace

std::vector<SizingPoint> sweep(const Scenario& scenario, const Sweep& sizes, int threads) {
  std::vector<SizingPoint> points;
  if (sizes.synch_buffers.empty() && sizes.flashes.empty()) return points;
  const auto or_else = [](const std::vector<Seconds>& given, Seconds own) {
    return given.empty() ? std::vector{own} : given;
  };
  if (!sizes.flashes.empty() && (!scenario.past || scenario.past->evenings == 0)) {
    fmt::print(stderr,
               "With no [history] the flash starts empty, and takes days to fill. For a service "
               "that has been running, add --set history.evenings=7.\n");
  }
  Scenario sized = scenario;
  for (const Seconds buffer : or_else(sizes.synch_buffers, scenario.cluster.synch_buffer)) {
    for (const Seconds flash : or_else(sizes.flashes, scenario.cluster.flash)) {
      sized.cluster.synch_buffer = buffer;
      sized.cluster.flash = flash;
      std::optional<SizingPoint> point = size_for(sized, sizes.prices, threads);
      if (!point) continue;
      if (sizes.with_caches) add_caches(sized, sizes.prices, *point);
      points.push_back(*std::move(point));
    }
  }
  return points;
}

}  // namespace kvod::lab::plan
