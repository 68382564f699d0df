#pragma once

#include "lab/check/evidence.h"
#include "lab/history/outage.h"

namespace kvod::lab {

// How full a cluster was, from what its nodes sent and whom they served. It believes no node's own
// idea of its room, or a wrong reserve would excuse itself.
class Fullness {
 public:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  Fullness(const Evidence& evidence, const history::Facts& facts,
           std::span<const history::Outage> outages);

  // The share that was taken in that second of whatever is fullest on the way from these servers
  // through that node, with room left for one failure unless one lasts. kUnknown if the history
  // does not say.
  double at(int second, int node, const std::vector<int>& holders) const;

 private:
  int size_of(int hub) const;
  bool is_failing(NodeName node, int second) const;
  double of_hub(int second, int node) const;
  double of_servers(int second, double if_restarted, const std::vector<int>& holders) const;

  const Evidence& evidence_;
  const history::Facts& facts_;
  std::span<const history::Outage> outages_;
  std::map<int, std::vector<double>> alone_;  // the streams of a hub's viewers, by second
  std::vector<double> standing_;              // the viewers who pause or scan, by second
};

}  // namespace kvod::lab
