#pragma once

#include "service/sharing/access/pass.h"

namespace kvod::sharing {

// Counts the splits that ended in a merge, and how long each took.
class MergeTally {
 public:
  // Judges each split that is old enough, and clears it from its viewer.
  void count(Pass& pass);

  std::uint64_t merged() const { return merged_; }
  std::uint64_t failed() const { return failed_; }
  std::vector<Seconds> take_times() { return std::exchange(times_, {}); }

 private:
  std::uint64_t merged_ = 0;
  std::uint64_t failed_ = 0;
  std::vector<Seconds> times_;
};

}  // namespace kvod::sharing
