#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/core/time.h"
#include "base/os/descriptor.h"

namespace kvod::os {

struct ThreadTimes {
  Duration running;
  Duration waiting{};  // for a processor
};

// Finding the threads' files costs several times what reading them does, so they are kept open, and
// a new thread is noticed only within a second.
class ThreadClocks {
 public:
  // Of each of this process's threads so far, by its id. Empty if the kernel does not say.
  std::map<std::string, ThreadTimes> read(Time now);
  // Most of a server's threads sleep for hours. This leaves out those that slept through the last
  // second, and notices one that wakes as it does a new one.
  std::map<std::string, ThreadTimes> read_awake(Time now);

 private:
  struct Thread {
    Descriptor file;
    Duration ran_when_found = Duration::min();
    bool sleeps = false;
  };
  enum class Which : std::uint8_t { kAll, kAwake };

  void find_threads();
  std::map<std::string, ThreadTimes> read(Time now, Which which);

  std::map<std::string, Thread> threads_;
  Time find_at_ = Time::min();
};

}  // namespace kvod::os
