#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <limits>

// What this process may use of its machine. In a container, that is less than the machine has.
namespace kvod::os {

// How many processors its affinity lets it run on.
std::size_t count_processors();
// How much it can run, which a quota makes less than that, and even less than one. A changed quota
// is noticed within a second.
double allowed_cores();
// The same, rounded up: how many threads it can keep busy.
std::size_t count_cores();
std::uint64_t allowed_memory_bytes();

// The tightest limits of a process's control groups and all above them, in version 1 or 2.
struct GroupLimits {
  // Reads this process's from /proc and /sys under `root`. What cannot be read sets no limit.
  static GroupLimits read(const std::filesystem::path& root = "/");

  double cores = std::numeric_limits<double>::infinity();
  double memory_bytes = std::numeric_limits<double>::infinity();
};

}  // namespace kvod::os
