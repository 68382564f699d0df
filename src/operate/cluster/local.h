#pragma once

#include <map>
#include <memory>

#include "base/os/descriptor.h"
#include "operate/cluster/cluster.h"
#include "operate/cluster/process.h"

namespace kvod::cluster {

// One of 4,000 slices of 127.0.0.0/8, with multicast ports of its own, held for as long as this
// lives. So clusters on one machine never hear each other.
class LoopbackSlice {
 public:
  LoopbackSlice();  // any free one
  // The one that `cluster` was laid out in. Throws Error if it is running already.
  explicit LoopbackSlice(const Cluster& cluster);

  struct Size {
    std::uint32_t servers = 3;
    std::uint32_t access_nodes = 2;
    bool gateway = false;
    std::uint32_t recorders = 0;
    std::uint32_t store_groups = 1;  // in all
    std::uint32_t api_nodes = 0;
  };
  // These nodes, each at its own address, with their files in `folder`. The store has three
  // addresses, with a member of every group at each.
  Cluster lay_out(const std::filesystem::path& folder, Size size) const;

  // For the boxes' sockets; `host` is below 2,048.
  std::uint32_t box_ip(std::uint32_t host) const;

 private:
  bool claim(std::uint32_t number);

  std::uint32_t number_ = 0;
  os::Descriptor claim_;
};

// Runs each node as a child: `kvod ROLE --cluster FILE --id N`. Use it from one long-lived thread.
class LocalCluster {
 public:
  // Makes the cluster file and the keys, unless they exist. Starts nothing.
  explicit LocalCluster(Cluster cluster, std::filesystem::path program = this_program());
  ~LocalCluster();  // stops every node, gently at first

  const Cluster& cluster() const { return cluster_; }

  // From now on the node's command line begins with `prefix`, such as a call of nsenter.
  void wrap(NodeName name, std::vector<std::string> prefix);

  void start_all();
  // Until every node is healthy. Throws Error, with the end of the node's log,
  // if one exits or time runs out.
  void wait_until_healthy(Duration patience);

  void start(NodeName name);
  void kill(NodeName name);  // at once, as in a crash; returns when it is gone
  void stop(NodeName name);  // the same, but by SIGTERM if that is enough
  void pause(NodeName name);
  void wake(NodeName name);

  // The nodes that have exited, other than by `kill`, since the last call.
  std::vector<NodeName> take_crashed();
  std::string log_tail(NodeName name) const;
  // Over all the node's lives.
  Seconds cpu_time(NodeName name);

 private:
  void forget(NodeName name);

  Cluster cluster_;
  std::filesystem::path program_;
  std::map<NodeName, std::unique_ptr<Process>> running_;
  std::map<NodeName, std::vector<std::string>> prefixes_;
  std::map<NodeName, Seconds> past_cpu_time_;
};

}  // namespace kvod::cluster
