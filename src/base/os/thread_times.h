#pragma once

#include <map>
#include <string>

#include "base/core/time.h"

namespace kvod::os {

struct ThreadTimes {
  Duration running;
  Duration waiting{};  // for a processor
};

// Of each of this process's threads so far, by its id. Empty if the kernel does not say.
std::map<std::string, ThreadTimes> read_thread_times();

}  // namespace kvod::os
