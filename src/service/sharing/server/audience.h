#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "service/sharing/messages.h"

namespace kvod::sharing {

// Where the viewers of one title are, as their nodes have said.
class Audience {
 public:
  struct Member {
    Position position;
    std::optional<bool> advised;  // to lead
  };
  using Members = absl::btree_map<std::pair<Phase, ViewerId>, Member>;

  // A paused viewer drifts back through the phases, so its node hears of streams this far behind.
  static constexpr Seconds kDrift = 120;
  static Phase least_of(const Position& viewer) {
    return viewer.need - (viewer.playing ? kLeadSlack : kDrift);
  }
  static Phase most_of(const Position& viewer) { return viewer.need + viewer.room + viewer.reach; }

  void note(AccessId node, const Position& position);
  void forget(AccessId node);

  bool empty() const { return nodes_.empty(); }
  std::size_t size() const { return needs_.size(); }
  bool has(AccessId node) const { return nodes_.contains(node); }
  // Whether any of these viewers could follow a stream at this phase.
  bool could_use(const Members& members, Phase phase) const;
  absl::btree_map<AccessId, Members>& nodes() { return nodes_; }

 private:
  absl::btree_map<AccessId, Members> nodes_;
  absl::flat_hash_map<std::pair<AccessId, ViewerId>, Phase> needs_;
  Seconds widest_ = 0;  // of any viewer's room and reach
};

}  // namespace kvod::sharing
