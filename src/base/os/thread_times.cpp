#include "base/os/thread_times.h"

#include <fcntl.h>

#include <array>
#include <filesystem>
#include <optional>

namespace kvod::os {
namespace {

// The file is described in the kernel's Documentation/scheduler/sched-stats.rst. It cannot be read
// once its thread has ended.
std::optional<ThreadTimes> read_times(const Descriptor& file) {
  std::array<char, 64> text{};
  if (pread(file.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
  char* next = text.data();
  const auto take = [&next] { return std::chrono::nanoseconds(std::strtoll(next, &next, 10)); };
  return ThreadTimes{take(), take()};
}

}  // namespace

void ThreadClocks::find_threads() {
  std::error_code out_of_descriptors;
  for (const auto& thread :
       std::filesystem::directory_iterator("/proc/self/task", out_of_descriptors)) {
    const auto [file, is_new] = files_.try_emplace(thread.path().filename());
    if (!is_new) continue;
    file->second = Descriptor(open((thread.path() / "schedstat").c_str(), O_RDONLY | O_CLOEXEC));
  }
}

std::map<std::string, ThreadTimes> ThreadClocks::read(Time now) {
  if (now >= find_at_) {
    find_threads();
    find_at_ = now + std::chrono::seconds(1);
  }
  std::map<std::string, ThreadTimes> all;
  for (const auto& [id, file] : files_) {
    if (const std::optional<ThreadTimes> times = read_times(file)) all[id] = *times;
  }
  std::erase_if(files_, [&all](const auto& each) { return !all.contains(each.first); });
  return all;
}

}  // namespace kvod::os
