#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace kvod::os {

struct SiblingTimes {
  Duration running;
  double on_our_cores = 1;  // the share of its cores that this process may run on too
};

// The processor time of this process and of the rest of its cluster on this machine: the processes
// that have its name and its parent and run one of `commands`, and their children, such as a
// store's etcd.
//
// The kernel's own count of idle time would not do, since it takes work at idle priority, which
// yields at once, for a rival.
class SiblingClocks {
 public:
  explicit SiblingClocks(std::set<std::string> commands) : commands_(std::move(commands)) {}

  // So far, by process.
  std::map<pid_t, SiblingTimes> read();

 private:
  using Families = std::map<pid_t, std::vector<pid_t>>;

  // Finding a family costs far more than reading its clocks, so each read looks again at only one.
  void find_families();
  std::vector<pid_t> family_of(pid_t sibling) const;

  std::set<std::string> commands_;
  Families families_;  // by sibling
  std::size_t reads_ = 0;
};

}  // namespace kvod::os
