#include "lab/check/fullness.h"

#include <cmath>
#include <numeric>

#include "lab/check/demand.h"
#include "lab/check/findings.h"

namespace kvod::lab {
namespace {

// A node needs about so much of its budget for starts and for controls that come by chance.
double usable_of(double budget) {
  return std::max(budget / 4, 0.96 * budget - 2 * std::sqrt(budget));
}

// Of so many nodes that work, those that would be left after a failure.
double left_of(int working, int all) { return working == all && all > 1 ? all - 1 : working; }

std::vector<double> streams_by_second(const std::vector<Stay>& stays, Seconds duration) {
  const auto second_of = [duration](Seconds t) {
    return static_cast<std::size_t>(std::clamp(t, 0.0, duration + 1));
  };
  std::vector<double> streams(second_of(duration + 1) + 1);
  for (const Stay& stay : stays) {
    streams[second_of(stay.from)] += stay.streams;
    streams[second_of(stay.until + 1)] -= stay.streams;
  }
  std::partial_sum(streams.begin(), streams.end(), streams.begin());
  return streams;
}

}  // namespace

Fullness::Fullness(const Evidence& evidence, const history::Facts& facts,
                   std::span<const history::Outage> outages)
    : evidence_(evidence), facts_(facts), outages_(outages) {
  SharedDemand demand = shared_demand(evidence.stints, facts.cluster);
  demand.paused.insert(demand.paused.end(), evidence.standstills.begin(),
                       evidence.standstills.end());
  standing_ = streams_by_second(demand.paused, facts.duration);
  std::map<int, std::vector<Stay>> by_node;
  for (const Stay& stay : demand.on_plant) by_node[stay.node].push_back(stay);
  for (const auto& [node, stays] : by_node) {
    shared_[node] = streams_by_second(stays, facts.duration);
  }
  std::map<int, std::vector<Stay>> by_hub;
  for (const Stay& stay : evidence.stays) by_hub[facts.cluster.hub_of(stay.node)].push_back(stay);
  for (const auto& [hub, stays] : by_hub) alone_[hub] = streams_by_second(stays, facts.duration);
  for (int group = 0; group < std::ssize(facts.cluster.service_groups); ++group) {
    groups_.push_back(streams_of_group(group));
  }
}

Fullness::GroupStreams Fullness::streams_of_group(int group) const {
  const auto of_group = [group]<typename Item>(const std::vector<Item>& all) {
    std::vector<Item> some;
    std::ranges::copy_if(all, std::back_inserter(some),
                         [group](const Item& item) { return item.service_group == group; });
    return some;
  };
  GroupStreams streams{.alone = streams_by_second(of_group(evidence_.stays), facts_.duration)};
  if (evidence_.stints.empty()) return streams;
  streams.shared = streams_by_second(
      shared_demand(of_group(evidence_.stints), facts_.cluster).on_plant, facts_.duration);
  return streams;
}

double Fullness::of_service_group(For whom, int second, int group) const {
  if (group >= std::ssize(groups_) || second < 0 || second >= std::ssize(standing_)) {
    return kUnknown;
  }
  const auto& [alone, shared] = groups_[group];
  const double streams = whom == For::kCommand && !shared.empty() ? shared[second] : alone[second];
  return streams / usable_of(facts_.cluster.service_groups[group]);
}

bool Fullness::is_failing(NodeName node, int second) const {
  return std::ranges::any_of(outages_, [&](const history::Outage& outage) {
    return outage.target == node && outage.from <= second + 1 &&
           second < outage.until + kFailoverLimit;
  });
}

// Viewers who fail over share nothing at first, so they count for more than they are sent.
double Fullness::of_hub(For whom, int second, int node) const {
  const ClusterSpec& cluster = facts_.cluster;
  const Reading* own = evidence_.reading({Role::kAccess, node}, second);
  const auto alone = alone_.find(cluster.hub_of(node));
  if (own == nullptr || is_failing({Role::kAccess, node}, second) || alone == alone_.end()) {
    return kUnknown;
  }
  int working = 0;
  double shared = 0;
  for (int other = 0; other < cluster.access_nodes; ++other) {
    if (cluster.hub_of(other) != cluster.hub_of(node)) continue;
    working += is_failing({Role::kAccess, other}, second) ? 0 : 1;
    const Reading* reading = evidence_.reading({Role::kAccess, other}, second);
    const auto its = shared_.find(other);
    shared += std::max(reading == nullptr ? 0 : reading->sent,
                       its == shared_.end() ? 0 : its->second[second]);
  }
  double streams = alone->second[second];
  if (whom == For::kCommand && !shared_.empty()) streams = std::min(streams, shared);
  return std::max(own->sent, streams / left_of(working, size_of_hub(cluster, alone->first))) /
         usable_of(cluster.access_streams);
}

// Each stream needs room for a block that is coming and one that is going, which is about a second.
double Fullness::of_buffer(int second, int node) const {
  const Reading* reading = evidence_.reading({Role::kAccess, node}, second);
  return reading != nullptr && reading->film >= facts_.cluster.synch_buffer ? 1 : 0;
}

double Fullness::of_servers(int second, double if_restarted, const std::vector<int>& holders,
                            Rate rate) const {
  double sent = 0;
  int working = 0;
  for (const int server : holders) {
    if (is_failing({Role::kServer, server}, second)) continue;
    const Reading* reading = evidence_.reading({Role::kServer, server}, second);
    if (reading == nullptr) return kUnknown;
    // What is left on each may be less than the title takes.
    sent += reading->sent + standing_[second] / facts_.cluster.servers + to_streams(rate);
    ++working;
  }
  if (working == 0) return kUnknown;
  double left = left_of(working, static_cast<int>(holders.size()));
  // A site takes its share of the holders with it.
  if (const int lost = servers_lost_at_once(facts_.cluster);
      lost > 1 && working == std::ssize(holders)) {
    left = std::min(left, working * (1 - static_cast<double>(lost) / facts_.cluster.servers));
  }
  // An access node may fail instead, and its viewers then lose what it holds for them.
  double from_a_node = if_restarted;
  for (int node = 0; node < facts_.cluster.access_nodes && working == std::ssize(holders); ++node) {
    const Reading* reading = evidence_.reading({Role::kAccess, node}, second);
    if (reading != nullptr) from_a_node = std::max(from_a_node, reading->film);
  }
  return std::max(sent / left, sent / working + from_a_node / facts_.cluster.servers) /
         usable_of(facts_.cluster.server_streams);
}

double Fullness::at(For whom, int second, int node, const std::vector<int>& holders,
                    Rate rate) const {
  if (facts_.has_other_viewers || second < 0 || second >= std::ssize(standing_)) return kUnknown;
  // The viewers of a node with no peer wait for it, and have drifted apart when it is back.
  double if_restarted = 0;
  for (const auto& [hub, streams] : alone_) {
    if (size_of_hub(facts_.cluster, hub) == 1) {
      if_restarted = std::max(if_restarted, streams[second]);
    }
  }
  const double buffer = whom == For::kNewcomer ? of_buffer(second, node) : 0;
  return std::max(
      {of_hub(whom, second, node), of_servers(second, if_restarted, holders, rate), buffer});
}

}  // namespace kvod::lab
