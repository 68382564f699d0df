#pragma once

#include <optional>
#include <vector>

#include "service/store/etcd/health.h"

// A leader works about twice as hard as a follower, and its death costs an election. So the groups
// of a store keep their leaders on different machines.
namespace kvod::store {

// The member that should lead each group, given the members of all. Every guard works out the same.
std::vector<std::size_t> deal_leaders(const std::vector<std::vector<Address>>& groups);

// Decides when a leader hands over to the member that should lead.
class HandOver {
 public:
  // A hand-over holds the group's saves for a moment, so it waits for a calm, and is seldom tried.
  static constexpr Duration kCalm = std::chrono::seconds(10);

  // Called every few seconds while this member leads out of turn.
  bool is_due(Time now, const std::vector<MemberHealth>& members);

 private:
  Time calm_since_ = kNever;
  std::uint64_t term_ = 0;
};

// etcd's id of the member that `self`, which leads, should hand over to now.
std::optional<std::uint64_t> find_successor(const StoreConfig& config, std::size_t self,
                                            HandOver& hand_over);

}  // namespace kvod::store
