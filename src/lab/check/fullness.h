#pragma once

#include "lab/check/evidence.h"
#include "lab/history/outage.h"

namespace kvod::lab {

// How full a cluster was, from what its nodes sent and whom they served. It believes no node's own
// idea of its room, or a wrong reserve would excuse itself.
class Fullness {
 public:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  // A newcomer leaves room for all viewers to drift apart. A command may count on crowds sharing.
  enum class For : std::uint8_t { kNewcomer, kCommand };

  Fullness(const Evidence& evidence, const history::Facts& facts,
           std::span<const history::Outage> outages);

  // The share that was taken in that second of whatever is fullest on the way from these servers
  // through that node for a title of that rate, with room left for one failure unless one lasts.
  // kUnknown if the history does not say.
  double at(For whom, int second, int node, const std::vector<int>& holders, Rate rate) const;
  // The same for one service group, which needs no room for a failure.
  double of_service_group(For whom, int second, int group) const;

 private:
  // By second.
  struct GroupStreams {
    std::vector<double> alone;
    std::vector<double> shared;  // empty if the history does not say
  };

  GroupStreams streams_of_group(int group) const;
  bool is_failing(NodeName node, int second) const;
  double of_hub(For whom, int second, int node) const;
  double of_buffer(int second, int node) const;
  double of_servers(int second, double if_restarted, const std::vector<int>& holders,
                    Rate rate) const;

  const Evidence& evidence_;
  const history::Facts& facts_;
  std::span<const history::Outage> outages_;
  std::map<int, std::vector<double>> alone_;   // the streams of a hub's viewers, by second
  std::map<int, std::vector<double>> shared_;  // those of a node's, if the history says
  std::vector<double> standing_;               // the servers' streams for viewers who pause or scan
  std::vector<GroupStreams> groups_;
};

}  // namespace kvod::lab
