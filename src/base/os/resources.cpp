#include "base/os/resources.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <fstream>
#include <string>
#include <vector>

#include "base/os/descriptor.h"

// The files are described in the kernel's cgroups(7) and Documentation/admin-guide/cgroup-v2.rst.
namespace kvod::os {
namespace {

using std::filesystem::path;

constexpr double kNoLimit = std::numeric_limits<double>::infinity();

// The file's first number, or its second. No limit is spelt "max" or -1.
double limit_in(const path& file, int skipped = 0) {
  std::ifstream text(file);
  double number = 0;
  for (int word = 0; word <= skipped; ++word) text >> number;
  return text && number > 0 ? number : kNoLimit;
}

double cores_of_quota(double quota, double period) {
  return period == kNoLimit ? kNoLimit : quota / period;
}

// A container has its own group at the top of the mount, whatever that group's name. So the top is
// always among these, and folders that are not there do no harm.
std::vector<path> folders_of_groups(const path& root) {
  std::vector<path> folders;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string number, controllers, group; std::getline(groups, number, ':') &&
                                               std::getline(groups, controllers, ':') &&
                                               std::getline(groups, group);) {
    const std::string list = ',' + controllers + ',';
    const auto has = [&](const char* name) { return list.find(name) != std::string::npos; };
    if (!has(",,") && !has(",cpu,") && !has(",memory,")) continue;
    folders.push_back(root / "sys/fs/cgroup" / controllers);
    for (const path& name : path(group).relative_path()) folders.push_back(folders.back() / name);
  }
  return folders;
}

}  // namespace

GroupLimits GroupLimits::read(const path& root) {
  GroupLimits limits;
  for (const path& folder : folders_of_groups(root)) {
    limits.cores =
        std::min({limits.cores,
                  cores_of_quota(limit_in(folder / "cpu.max"), limit_in(folder / "cpu.max", 1)),
                  cores_of_quota(limit_in(folder / "cpu.cfs_quota_us"),
                                 limit_in(folder / "cpu.cfs_period_us"))});
    limits.memory_bytes = std::min({limits.memory_bytes, limit_in(folder / "memory.max"),
                                    limit_in(folder / "memory.limit_in_bytes")});
  }
  return limits;
}

std::size_t count_processors() {
  cpu_set_t allowed;
  checked(sched_getaffinity(0, sizeof allowed, &allowed), "count the processors");
  return CPU_COUNT(&allowed);
}

double allowed_cores() {
  thread_local double quota = kNoLimit;
  thread_local std::chrono::steady_clock::time_point read_again_at;
  if (const auto now = std::chrono::steady_clock::now(); now >= read_again_at) {
    quota = GroupLimits::read().cores;
    read_again_at = now + std::chrono::seconds(1);
  }
  return std::min(static_cast<double>(count_processors()), quota);
}

std::size_t count_cores() { return static_cast<std::size_t>(std::ceil(allowed_cores())); }

std::uint64_t allowed_memory_bytes() {
  const auto present = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  return static_cast<std::uint64_t>(std::min(present, GroupLimits::read().memory_bytes));
}

}  // namespace kvod::os
