#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace kvod::store {

// Ordered as Raft orders logs: the greater holds every committed entry that the lesser does.
struct LogEnd {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogEnd&) const = default;
};

struct RaftLog {
  std::uint64_t cluster = 0;  // 0: there is no log
  LogEnd end;

  // Term 1 holds only the list of members, which each founder writes for itself.
  bool has_had_leader() const { return end.term > 1; }
  bool operator==(const RaftLog&) const = default;
};

// Reads the log in the data folder of an etcd that is not running, which etcd offers no way to do.
// A torn or damaged record ends it.
RaftLog read_raft_log(const std::filesystem::path& data_folder);

}  // namespace kvod::store
