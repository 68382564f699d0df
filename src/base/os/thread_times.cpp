#include "base/os/thread_times.h"

#include <filesystem>
#include <fstream>

namespace kvod::os {

// The file is described in the kernel's Documentation/scheduler/sched-stats.rst.
std::map<std::string, ThreadTimes> read_thread_times() {
  std::map<std::string, ThreadTimes> times;
  std::error_code out_of_descriptors;
  for (const auto& thread :
       std::filesystem::directory_iterator("/proc/self/task", out_of_descriptors)) {
    std::int64_t running = 0;
    std::int64_t waiting = 0;
    if (std::ifstream(thread.path() / "schedstat") >> running >> waiting) {
      times[thread.path().filename()] = {std::chrono::nanoseconds(running),
                                         std::chrono::nanoseconds(waiting)};
    }
  }
  return times;
}

}  // namespace kvod::os
