#include "lab/run/core_plan.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sched.h>

#include "base/core/error.h"
#include "base/os/descriptor.h"
#include "lab/hosts/tool.h"
#include "lab/scenario/node_name.h"

namespace kvod::lab {
namespace {

constexpr std::size_t kRoles = 4;

std::pair<Role, std::size_t> parse_wish(const std::string& wish) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(wish, absl::MaxSplits('=', 1));
  const std::optional<Role> role = parse_role(parts.first);
  std::size_t count = 0;
  if (!role || !absl::SimpleAtoi(parts.second, &count) || count == 0) {
    throw UsageError(
        "--cores: \"{}\" is not ROLE=COUNT, with a role of boxes, access, servers or store, and a "
        "count of 1 or more",
        wish);
  }
  return {*role, count};
}

}  // namespace

CorePlan::CorePlan(const std::vector<std::string>& wishes, std::vector<int> allowed,
                   bool has_relays)
    : shared_(std::move(allowed)) {
  const std::size_t all = shared_.size();
  for (const std::string& wish : wishes) {
    const auto [role, count] = parse_wish(wish);
    if (own_.contains(role)) throw UsageError("--cores: {} is named twice", group_name(role));
    if (count > shared_.size()) {
      throw UsageError("--cores: {} does not fit, as {} of the {} cores are left", wish,
                       shared_.size(), all);
    }
    own_[role].assign(shared_.end() - static_cast<std::ptrdiff_t>(count), shared_.end());
    shared_.resize(shared_.size() - count);
  }
  if (shared_.empty() && (own_.size() < kRoles || has_relays)) {
    throw UsageError("--cores: none of the {} cores is left for the other processes", all);
  }
}

const std::vector<int>& CorePlan::cores_of(std::optional<Role> role) const {
  return role && own_.contains(*role) ? own_.at(*role) : shared_;
}

std::vector<std::string> CorePlan::confinement(std::optional<Role> role) const {
  return {kFromPath, "taskset", "--cpu-list", fmt::format("{}", fmt::join(cores_of(role), ","))};
}

std::vector<int> allowed_core_numbers() {
  cpu_set_t allowed;
  os::checked(sched_getaffinity(0, sizeof allowed, &allowed), "list the cores");
  std::vector<int> numbers;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) numbers.push_back(core);
  }
  return numbers;
}

}  // namespace kvod::lab
