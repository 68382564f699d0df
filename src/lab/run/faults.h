#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "lab/history/events.h"
#include "lab/hosts/afflictions.h"
#include "lab/run/firewall.h"
#include "operate/cluster/local.h"

namespace kvod::lab {

// Does a scenario's faults to real processes, and undoes them. Faults may overlap, on one node too.
class Faults {
 public:
  using FindBusiest = std::function<int(Role)>;

  Faults(std::vector<FaultSpec> specs, cluster::LocalCluster& nodes,
         std::vector<std::uint32_t> box_ips, FindBusiest busiest);

  // Before the run begins: copies every disk that a rollback might bring back.
  void copy_disks();

  Seconds due() const;  // infinite when all are done
  // Takes the step that is due. A fault is timed from just before it begins until just after it
  // ends. A flap has no line of its own.
  std::optional<history::Fault> step(const std::function<Seconds()>& clock);

 private:
  struct Step {
    enum class Kind : std::uint8_t { kBegin, kFlap, kHeal };

    std::size_t fault;
    Kind kind;
  };

  NodeName resolve(const FaultSpec& fault);
  void inflict(std::size_t fault, cluster::NodeName node);
  void heal(std::size_t fault, cluster::NodeName node);
  void afflict(std::size_t fault, cluster::NodeName node, bool begins);
  void flip_firewall(std::size_t fault, Seconds now);

  std::vector<FaultSpec> specs_;
  cluster::LocalCluster& nodes_;
  Firewall firewall_;
  std::set<std::size_t> firewalled_;
  std::map<cluster::NodeName, Afflictions> afflictions_;
  FindBusiest busiest_;
  std::multimap<Seconds, Step> steps_;
  std::map<std::size_t, NodeName> targets_;
  std::map<std::pair<int, Seconds>, Seconds> site_struck_at_;  // by the site and the planned time
  std::map<cluster::NodeName, int> kills_;                     // in force
  std::map<cluster::NodeName, int> dead_drives_;
  std::map<cluster::NodeName, int> pauses_;
  int last_leader_ = 0;
};

}  // namespace kvod::lab
