#include "base/os/sibling_times.h"

#include <sched.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>

namespace kvod::os {
namespace {

std::filesystem::path folder_of(pid_t process) { return "/proc/" + std::to_string(process); }

std::string name_of(pid_t process) {
  std::ifstream file(folder_of(process) / "comm");
  std::string name;
  std::getline(file, name);
  return name;
}

std::string command_of(pid_t process) {
  std::ifstream file(folder_of(process) / "cmdline");
  std::string program;
  std::string command;
  std::getline(std::getline(file, program, '\0'), command, '\0');
  return command;
}

std::vector<pid_t> children_of(pid_t process) {
  std::vector<pid_t> children;
  std::error_code ended;
  for (std::filesystem::directory_iterator thread(folder_of(process) / "task", ended), end;
       thread != end; thread.increment(ended)) {
    std::ifstream file(thread->path() / "children");
    for (pid_t child = 0; file >> child;) children.push_back(child);
  }
  return children;
}

// Nothing, once the process has ended.
std::optional<SiblingTimes> times_of(pid_t process, const cpu_set_t& ours) {
  clockid_t clock{};
  timespec ran{};
  cpu_set_t theirs;
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &ran) != 0 ||
      sched_getaffinity(process, sizeof theirs, &theirs) != 0) {
    return std::nullopt;
  }
  cpu_set_t shared;
  CPU_AND(&shared, &ours, &theirs);
  return SiblingTimes{std::chrono::seconds(ran.tv_sec) + std::chrono::nanoseconds(ran.tv_nsec),
                      static_cast<double>(CPU_COUNT(&shared)) / CPU_COUNT(&theirs)};
}

}  // namespace

// A sibling with its children, or nobody if it is no part of the cluster.
std::vector<pid_t> SiblingClocks::family_of(pid_t sibling) const {
  const bool belongs = sibling == getpid() || (name_of(sibling) == name_of(getpid()) &&
                                               commands_.contains(command_of(sibling)));
  if (!belongs) return {};
  std::vector<pid_t> family = children_of(sibling);
  family.push_back(sibling);
  return family;
}

void SiblingClocks::find_families() {
  std::vector<pid_t> siblings = children_of(getppid());
  if (siblings.empty()) siblings = {getpid()};
  families_.erase(siblings[reads_++ % siblings.size()]);
  Families found;
  for (const pid_t sibling : siblings) {
    const auto known = families_.find(sibling);
    found[sibling] = known != families_.end() ? known->second : family_of(sibling);
  }
  families_ = std::move(found);
}

std::map<pid_t, SiblingTimes> SiblingClocks::read() {
  find_families();
  std::map<pid_t, SiblingTimes> all;
  cpu_set_t ours;
  if (sched_getaffinity(0, sizeof ours, &ours) != 0) return all;
  for (const auto& [sibling, family] : families_) {
    for (const pid_t process : family) {
      if (const std::optional<SiblingTimes> times = times_of(process, ours)) all[process] = *times;
    }
  }
  return all;
}

}  // namespace kvod::os
