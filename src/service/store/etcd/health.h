#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "service/store/store_config.h"

namespace kvod::store {

struct MemberHealth {
  bool answers = false;  // only once it has caught up, and while it knows a leader
  bool leads = false;
  std::uint64_t id = 0;  // etcd's own, of the member and of its cluster
  std::uint64_t cluster = 0;
  std::uint64_t term = 0;
  std::uint64_t database_bytes = 0;
};

// Asks every member at once, and blocks for at most about half a second.
std::vector<MemberHealth> probe_members(const StoreConfig& config);
std::optional<std::size_t> leader_among(const std::vector<MemberHealth>& members);
std::optional<std::size_t> find_leader(const StoreConfig& config);

}  // namespace kvod::store
