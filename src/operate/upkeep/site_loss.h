#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "operate/cluster/cluster.h"

// What would happen if a site were lost now.
namespace kvod::upkeep {

// What the store says, beside the nodes' own word.
struct Holdings {
  // One that is being made, or is yet to begin.
  struct Recording {
    std::string name;
    std::vector<std::uint32_t> recorders;
    std::vector<std::uint32_t> voters;  // none, until it has begun
  };

  Directory directory;
  std::vector<Recording> recordings;
  std::string trouble;  // why those could not be read, if so
};

// [{name, could_be_lost, why}] for each site that the cluster file names, in order of name.
// `nodes` are those of a survey.
nlohmann::json judge_sites(const cluster::Cluster& cluster, const nlohmann::json& nodes,
                           const Holdings& holdings);
// The same, asking the store if any site is named.
nlohmann::json judge_sites(const cluster::Cluster& cluster, const nlohmann::json& nodes);
std::string sites_text(const nlohmann::json& sites);

}  // namespace kvod::upkeep
