#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/line/role.h"

namespace kvod::lab {

// Which cores the processes of a run may use. A role that was given cores has them to itself, so
// that its timing does not depend on the others' load. All other processes share the rest.
class CorePlan {
 public:
  // Each of `wishes` is "ROLE=COUNT". Throws UsageError unless they fit in the `allowed` cores,
  // with one left if any process has no cores of its own.
  CorePlan(const std::vector<std::string>& wishes, std::vector<int> allowed, bool has_relays);

  // A relay has no role.
  const std::vector<int>& cores_of(std::optional<Role> role) const;
  // The words that confine the command which follows them to those cores.
  std::vector<std::string> confinement(std::optional<Role> role) const;
  bool is_all_shared() const { return own_.empty(); }

 private:
  std::map<Role, std::vector<int>> own_;
  std::vector<int> shared_;
};

// The numbers of the cores that this thread may run on.
std::vector<int> allowed_core_numbers();

}  // namespace kvod::lab
