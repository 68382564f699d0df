#pragma once

#include <absl/container/flat_hash_set.h>

#include <fstream>

#include "base/io/udp.h"
#include "operate/cluster/cluster.h"
#include "operate/daemon/service.h"

namespace kvod::daemon {

// What a cluster file's [emulation] table adds to a node: a bad line, cuts, and a record of each
// second for whoever checks the run.
class TestBench {
 public:
  TestBench(const cluster::Cluster& cluster, cluster::NodeName name);

  // It refers to this object.
  io::Emulation emulation();

  // Often: reads the deaf file, and notes how full the synch buffer is.
  void sample(Seconds buffered);
  // Appends a line to the usage file. Counters in `status` count since the last line.
  void record(const io::Usage& usage, const Json& status, const std::vector<Seconds>& merge_times);

 private:
  cluster::Emulation settings_;
  cluster::NodeName name_;
  std::filesystem::path deaf_file_;
  absl::flat_hash_set<Address> nodes_;
  absl::flat_hash_set<std::uint32_t> deaf_to_;
  std::ofstream usage_file_;
  Seconds most_buffered_ = 0;
  Json last_status_ = Json::object();
};

}  // namespace kvod::daemon
