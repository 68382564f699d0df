#pragma once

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

 private:
  void find_threads();

  std::map<std::string, Descriptor> files_;
  Time find_at_ = Time::min();
};

}  // namespace kvod::os
