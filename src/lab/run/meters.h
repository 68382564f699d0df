#pragma once

#include <map>

#include "lab/history/writer.h"
#include "lab/hosts/usage_feed.h"
#include "operate/cluster/local.h"

namespace kvod::lab {

// Copies what each node of a local cluster sends and uses into the history, as the run goes.
class Meters {
 public:
  Meters(const Scenario& scenario, cluster::LocalCluster& nodes, history::Writer& history,
         std::int64_t start_unix_s);

  // Call it once a second; `t` is the time of the run.
  void read(Seconds t);

  // As of the last whole second.
  double streams(Role role) const;
  int busiest(Role role) const;

 private:
  struct Sender {
    UsageFeed feed;
    history::Usage latest;
  };

  double streams(const Sender& sender) const;

  cluster::LocalCluster& nodes_;
  history::Writer& history_;
  Seconds duration_;
  Seconds t_ = 0;
  std::map<NodeName, Sender> senders_;
  std::map<NodeName, Seconds> store_cpu_;
};

}  // namespace kvod::lab
