#pragma once

#include <mutex>
#include <vector>

#include "service/store/store_config.h"

namespace kvod::store {

// The groups that a process knows of: those of its cluster file, and any that the store has named
// since. Every thread may use it.
class KnownGroups {
 public:
  static constexpr std::size_t kMost = 65;  // group 0, and 64 for viewers

  struct Group {
    std::vector<std::uint32_t> ids;
    std::vector<Address> members;
    std::shared_ptr<LatestMove> latest_move = std::make_shared<LatestMove>();
    std::shared_ptr<LatestRevision> latest_revision = std::make_shared<LatestRevision>();
  };

  // Takes those past the last that it has. The members of the others tell of their own moves.
  void hear(const std::vector<Group>& groups) {
    const std::scoped_lock lock(mutex_);
    while (groups_.size() < groups.size()) groups_.push_back(groups[groups_.size()]);
  }
  std::size_t size() const {
    const std::scoped_lock lock(mutex_);
    return groups_.size();
  }
  Group at(std::size_t number) const {
    const std::scoped_lock lock(mutex_);
    return groups_.at(number);
  }

 private:
  mutable std::mutex mutex_;
  std::vector<Group> groups_;
};

}  // namespace kvod::store
