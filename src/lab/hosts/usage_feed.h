#pragma once

#include <vector>

#include "lab/history/events.h"
#include "lab/hosts/json_tail.h"
#include "lab/scenario/scenario.h"

namespace kvod::lab {

// Turns the usage file that a server or access node writes into lines of a history.
class UsageFeed {
 public:
  UsageFeed(NodeName node, std::filesystem::path file, const Scenario& scenario,
            std::int64_t start_unix_s);

  // The seconds of the run that are new since the last call.
  std::vector<history::Usage> take();

 private:
  NodeName node_;
  JsonTail tail_;
  double stream_bytes_;
  std::vector<FaultSpec> faults_;
  Seconds duration_;
  std::int64_t start_unix_s_;
};

// The figures in a node's status that are not running totals, and how a history takes them.
nlohmann::json levels_in(const nlohmann::json& status);
void note_levels(history::Usage& usage, const nlohmann::json& levels);

// Fills in the streams from one second's payload bytes, by purpose, as nodes give them.
void count_streams(history::Usage& usage, const nlohmann::json& payload_bytes, double stream_bytes);

}  // namespace kvod::lab
