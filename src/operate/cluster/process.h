#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace kvod::cluster {

// The path of the running program.
std::filesystem::path this_program();

// A child in a process group of its own. It is killed when this object goes, or when the thread
// that made it ends, however that happens.
class Process {
 public:
  // `arguments[0]` is the program's path. Its output and errors are appended to `log`.
  Process(const std::vector<std::string>& arguments, const std::filesystem::path& log);
  Process(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }
  void signal(int number);  // to the whole group
  void kill();              // returns when the whole group has let go of its files and ports

  // Empty while it runs. Death by a signal is 128 plus the signal's number.
  std::optional<int> exit_code();
  std::optional<int> wait(Duration patience);

  // User and system time so far, its children's included. It stays readable after the exit.
  Seconds cpu_time();

 private:
  pid_t pid_;
  Seconds cpu_time_ = 0;
};

}  // namespace kvod::cluster
