#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/core/trouble.h"
#include "service/store/etcd/guard_report.h"

namespace kvod::store {

struct MemberHealth {
  std::uint32_t number = 0;  // its id in the cluster file
  bool answers = false;      // only once it has caught up, and while it knows a leader
  bool leads = false;
  std::uint64_t id = 0;  // etcd's own, of the member and of its cluster
  std::uint64_t cluster = 0;
  std::uint64_t term = 0;
  std::uint64_t database_bytes = 0;
  std::optional<GuardReport> guard;  // empty if that does not answer either

  bool is_sound() const { return guard && guard->data == GuardReport::Data::kSound; }
  bool keeps_up() const { return answers && is_sound() && !guard->stalled; }
  bool serves() const { return keeps_up() && !guard->is_copy; }
};

struct GroupHealth {
  StoreConfig config;  // with the members where their guards say that they are
  std::vector<MemberHealth> members;
};

inline constexpr Duration kQuickProbe = std::chrono::milliseconds(500);
// What a command allows a member or any other node, which may be short of processors.
inline constexpr Duration kTimeToAnswer = std::chrono::seconds(3);

// Asks every member at once, and blocks for about `patience` at most.
std::vector<MemberHealth> probe_members(const StoreConfig& config, Duration patience = kQuickProbe);
// The same, but where the guards say that the members are, which it puts in `config`.
std::vector<MemberHealth> find_members(StoreConfig& config, Duration patience = kQuickProbe);
// The same, for every group at once.
std::vector<GroupHealth> find_all_members(const StoreConfig& config,
                                          Duration patience = kQuickProbe);
std::optional<Placement> newest_placement(const std::vector<MemberHealth>& members);
std::optional<std::size_t> leader_among(const std::vector<MemberHealth>& members);
std::optional<std::size_t> find_leader(const StoreConfig& config);

// What is wrong with one of them, and what to do about it.
Troubles troubles_of(const std::vector<MemberHealth>& members, std::size_t index);

}  // namespace kvod::store
