#include "base/os/thread_times.h"

#include <fcntl.h>

#include <array>
#include <filesystem>
#include <optional>
#include <utility>
#include <vector>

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
    const auto [known, is_new] = threads_.try_emplace(thread.path().filename());
    if (!is_new) continue;
    known->second.file =
        Descriptor(open((thread.path() / "schedstat").c_str(), O_RDONLY | O_CLOEXEC));
  }
}

std::map<std::string, ThreadTimes> ThreadClocks::read(Time now) { return read(now, Which::kAll); }

std::map<std::string, ThreadTimes> ThreadClocks::read_awake(Time now) {
  return read(now, Which::kAwake);
}

std::map<std::string, ThreadTimes> ThreadClocks::read(Time now, Which which) {
  const bool finds = now >= find_at_;
  if (finds) {
    find_threads();
    find_at_ = now + std::chrono::seconds(1);
  }
  std::map<std::string, ThreadTimes> all;
  std::vector<std::string> ended;
  for (auto& [id, thread] : threads_) {
    const auto is_left_out = [&] { return which == Which::kAwake && thread.sleeps; };
    if (!finds && is_left_out()) continue;
    const std::optional<ThreadTimes> times = read_times(thread.file);
    if (!times) {
      ended.push_back(id);
      continue;
    }
    if (finds) {
      thread.sleeps = std::exchange(thread.ran_when_found, times->running) == times->running;
    }
    if (!is_left_out()) all[id] = *times;
  }
  for (const std::string& id : ended) threads_.erase(id);
  return all;
}

}  // namespace kvod::os
