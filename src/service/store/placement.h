#pragma once

#include <cstdint>
#include <mutex>
#include <tuple>
#include <vector>

#include "base/core/address.h"

namespace kvod::store {

// Where a store's members are. It begins as the cluster file has it, and from then on changes only
// by `kvod store replace`.
struct Placement {
  std::uint64_t cluster = 0;  // etcd's id of the store; 0 while it is only a cluster file's word
  std::uint64_t moves = 0;
  std::vector<Address> members;

  // Of two moves that were ordered at once, everybody takes the same. Before the first, nobody's
  // addresses replace another's.
  bool outranks(const Placement& other) const {
    if (cluster == 0 || members.size() != other.members.size()) return false;
    return other.cluster == 0 || (cluster == other.cluster && moves > 0 &&
                                  std::tie(moves, members) > std::tie(other.moves, other.members));
  }
  bool operator==(const Placement&) const = default;
};

// The last placement that any of a process's threads has heard of. It counts even before any move,
// as a client needs two members, and its cluster file may name only one rightly.
class LatestMove {
 public:
  void hear(const Placement& placement) {
    const std::scoped_lock lock(mutex_);
    if (placement.cluster != 0 &&
        (placement.cluster != last_.cluster || placement.outranks(last_))) {
      last_ = placement;
    }
  }

  std::vector<Address> members_or(const std::vector<Address>& listed) const {
    const std::scoped_lock lock(mutex_);
    return last_.members.size() == listed.size() ? last_.members : listed;
  }

 private:
  mutable std::mutex mutex_;
  Placement last_;
};

}  // namespace kvod::store
