#pragma once

#include <filesystem>

#include "lab/check/evidence.h"
#include "lab/report/tally.h"

namespace kvod::lab {

// All that the report and the verdict need from some of a run's history files.
struct Digest {
  Evidence evidence;
  Tally tally;

  static Digest load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;
  void merge(const Digest& other);
};

}  // namespace kvod::lab
