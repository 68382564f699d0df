#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <vector>

#include "lab/history/events.h"

namespace kvod::lab::history {

// One history file.
struct Recording {
  std::map<ViewerNumber, std::vector<Line>> viewers;  // each in order of time
  std::vector<Fault> faults;
  std::vector<Usage> usage;
  Seconds last_t = 0;
  std::vector<ServiceGroupLoad> loads;
};

// Unknown events and fields are passed over. Throws UsageError, with the line's number, for
// anything else that it cannot read.
Recording read_file(const std::filesystem::path& file);

// Reads DIR/history/*.jsonl on all cores, and calls `visit` for each file, from several threads.
void read_all(const std::filesystem::path& dir, const std::function<void(const Recording&)>& visit);

}  // namespace kvod::lab::history
