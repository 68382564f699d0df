#include "lab/run/meters.h"

#include <cmath>

#include "lab/hosts/layout.h"

namespace kvod::lab {

Meters::Meters(const Scenario& scenario, cluster::LocalCluster& nodes, history::Writer& history,
               std::int64_t start_unix_s)
    : nodes_(nodes), history_(history), duration_(scenario.duration) {
  for (const cluster::Node& node : nodes.cluster().streaming_nodes()) {
    const NodeName name = lab_name(node.name);
    senders_.emplace(name, Sender{UsageFeed(name, nodes.cluster().usage_file(node.name), scenario,
                                            start_unix_s)});
  }
}

void Meters::read(Seconds t) {
  t_ = t;
  for (auto& [name, sender] : senders_) {
    for (history::Usage& usage : sender.feed.take()) {
      history_.write(usage);
      sender.latest = std::move(usage);
    }
  }
  const Seconds ended = std::floor(t) - 1;
  for (int machine = 0; machine < ClusterSpec::kStoreMembers; ++machine) {
    const NodeName name{Role::kStore, machine};
    Seconds cpu = 0;
    for (const cluster::NodeName member : processes_of(nodes_.cluster(), name)) {
      cpu += nodes_.cpu_time(member);
    }
    const Seconds used = cpu - std::exchange(store_cpu_[name], cpu);
    if (ended < 0 || ended >= duration_) continue;
    history_.write(history::Usage{.t = ended, .node = name, .cpu_cores = used});
  }
}

// A node that has stopped reporting has stopped sending.
double Meters::streams(const Sender& sender) const {
  return sender.latest.t > t_ - 3 ? sender.latest.streams : 0;
}

double Meters::streams(Role role) const {
  double total = 0;
  for (const auto& [name, sender] : senders_) total += name.role == role ? streams(sender) : 0;
  return total;
}

int Meters::busiest(Role role) const {
  NodeName best{role, 0};
  for (const auto& [name, sender] : senders_) {
    if (name.role == role && streams(sender) > streams(senders_.at(best))) best = name;
  }
  return best.index;
}

}  // namespace kvod::lab
