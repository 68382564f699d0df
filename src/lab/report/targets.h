#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace kvod::lab {

struct TargetResults {
  bool met = true;
  std::vector<std::string> missed;  // their keys
  std::string text;                 // a line for each target, then the outcome
};

// Throws UsageError unless the file has a section for this scenario.
void require_targets(const std::filesystem::path& targets_file, const std::string& scenario);

// Compares DIR/report.json with the section of a targets file that has its scenario's name. A null
// figure misses its target. Throws UsageError if there is no such section, or a key is unknown.
TargetResults compare_with_targets(const std::filesystem::path& dir,
                                   const std::filesystem::path& targets_file);

}  // namespace kvod::lab
