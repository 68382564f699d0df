#include "lab/check/demand.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace kvod::lab {
namespace {

constexpr double kRepair = 0.135;  // of a lossy line

// Who plays one title on one node, by second of phase.
struct Companies {
  std::map<std::int64_t, int> sizes;
  int viewers = 0;
};

}  // namespace

Stay stay_of(Seconds from, Seconds until, int node, Rate rate, bool hears_groups, bool may_return) {
  constexpr Seconds kMayComeBack = 200;
  return {from, until + (may_return ? kMayComeBack : 0), node,
          to_streams(rate) * (kRepair + (hears_groups ? 1 : 2))};
}

// From the scenario alone, so that a wrong idea of the sites in the nodes cannot excuse itself.
int servers_lost_at_once(const ClusterSpec& cluster) {
  constexpr int kFewestSites = 3;
  if (!cluster.site_room || cluster.sites < kFewestSites) return 1;
  return (cluster.servers + cluster.sites - 1) / cluster.sites;
}

int size_of_hub(const ClusterSpec& cluster, int hub) {
  int size = 0;
  for (int node = 0; node < cluster.access_nodes; ++node) {
    size += cluster.hub_of(node) == hub ? 1 : 0;
  }
  return size;
}

SharedDemand shared_demand(const std::vector<Stint>& stints, const ClusterSpec& cluster) {
  constexpr Seconds kForGood = std::numeric_limits<Seconds>::infinity();
  SharedDemand demand;
  std::vector<std::tuple<Seconds, int, std::size_t>> changes;
  for (std::size_t at = 0; at < stints.size(); ++at) {
    const Stint& stint = stints[at];
    if (stint.until <= stint.from) continue;
    changes.emplace_back(stint.from, 1, at);
    if (stint.kind == Stint::Kind::kPlay) changes.emplace_back(stint.until, -1, at);
  }
  std::ranges::sort(changes);

  std::map<std::pair<int, std::string_view>, Companies> titles;
  std::vector<double> shares(stints.size(), 1);
  for (const auto& [t, change, at] : changes) {
    const Stint& stint = stints[at];
    const double rate = to_streams(stint.rate);
    const bool plays = stint.kind == Stint::Kind::kPlay;
    // A box with no room to share may be one that hears no groups, which counts twice.
    const double own = stint.reach == 0 ? 2 : plays ? 0 : shares[at];
    if (change > 0) demand.on_plant.push_back({t, stint.until, stint.node, rate * (kRepair + own)});
    if (stint.kind == Stint::Kind::kPause) {
      demand.paused.push_back({t, stint.until, stint.node, rate * shares[at]});
    }
    if (!plays) continue;

    Companies& title = titles[{stint.node, stint.title}];
    const auto second = static_cast<std::int64_t>(std::floor(stint.phase));
    const int size = title.sizes[second] + std::max(change, 0);
    if (size <= size_of_hub(cluster, cluster.hub_of(stint.node))) {
      demand.on_plant.push_back({t, kForGood, stint.node, rate * change});
    }
    // A viewer's stints follow each other.
    if (change < 0 && at + 1 < stints.size() && stints[at + 1].kind == Stint::Kind::kPause &&
        stints[at + 1].from == t) {
      shares[at + 1] =
          std::max(1.0 / size, static_cast<double>(title.sizes.size()) / title.viewers);
    }
    title.viewers += change;
    title.sizes[second] += change;
    if (title.sizes[second] == 0) title.sizes.erase(second);
  }
  return demand;
}

}  // namespace kvod::lab
