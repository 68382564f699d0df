#pragma once

#include <cstddef>
#include <functional>

namespace kvod::os {

struct Ending {
  int code = 0;
  int signal = 0;  // 0 if it exited
};

// Does each of `jobs` in a copy of this process, `at_once` at a time, and tells how each ended.
// `work` returns its exit code, which is 1 if it throws. The copies die with this process, which
// must have no other thread or child.
void run_apart(std::size_t jobs, std::size_t at_once, const std::function<int(std::size_t)>& work,
               const std::function<void(std::size_t, Ending)>& ended);

}  // namespace kvod::os
