#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/core/directory.h"
#include "lab/scenario/scenario.h"

namespace kvod::lab::history {

// What a history's lines do not say about their run. It lies beside them, in DIR/facts.json.
struct Facts {
  std::string scenario;
  std::string mode;  // "run", "simulate" or "plan"
  std::uint64_t seed = 0;
  Seconds duration = 0;
  Seconds measure_from = 0;
  double bitrate_kbps = 0;
  std::uint64_t seats = 0;  // those whose first viewer is sure to arrive before the end
  ClusterSpec cluster;
  std::map<std::string, std::vector<int>> holders;  // by title: N of each "server:N" that has it
  bool has_other_viewers = false;  // the cluster may be serving some who are not in the history
  std::map<std::string, double> rates;  // in streams, of the titles that do not take exactly one
  std::size_t cores = 0;                // that all of its processes share, or 0 if they do not

  Rate rate_of(const std::string& title) const {
    const auto found = rates.find(title);
    return found == rates.end() ? kOneStream : from_streams(found->second);
  }
};

// "server:N" is the N-th of the directory's servers.
Facts facts_of(const Scenario& scenario, std::string mode, const Directory& directory);

// Makes DIR, removes the history and reports of any earlier run from it, and writes the facts.
void begin_run(const std::filesystem::path& dir, const Facts& facts);
std::optional<Facts> read_facts(const std::filesystem::path& dir);

// In order of name; none if there is no such folder.
std::vector<std::filesystem::path> files_in(const std::filesystem::path& folder,
                                            std::string_view extension);

}  // namespace kvod::lab::history
