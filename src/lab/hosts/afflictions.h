#pragma once

#include <filesystem>
#include <map>

#include "lab/line/link.h"
#include "operate/cluster/cluster.h"

namespace kvod::lab {

// The faults that a node is to emulate now. `kvod run` tells it through a file.
struct Afflictions {
  std::map<std::size_t, line::LinkFault> links;  // by their place in the scenario
  std::map<std::size_t, Seconds> read_times;

  static std::filesystem::path file_of(const cluster::Cluster& cluster, cluster::NodeName node);
  static Afflictions load(const std::filesystem::path& file);  // none, if there is no file
  void save(const std::filesystem::path& file) const;
};

}  // namespace kvod::lab
