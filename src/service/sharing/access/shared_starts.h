#pragma once

#include <absl/container/btree_map.h>

#include "service/sharing/access/plant.h"

namespace kvod::sharing {

// Multicast starts, for a crowd whose unicast starts would have to take turns.
//
// A shared start is a short stream that brings its riders their leads before their requests are
// granted. Their phases are a second apart, so that all who wait for about the same blocks choose
// the same one. Their grants then need no start, and put them on one stream too. A box keeps any
// film near the place that it has asked for, and so need know nothing of this.
// See journal/a-crowd-starts-together.md.
class SharedStarts {
 public:
  explicit SharedStarts(Plant& plant) : plant_(plant) {}

  // The lead that shared starts could bring to a viewer who needs a start, and lacks those blocks.
  // Empty if unicast starts keep up, if too few want that lead, or if there is no room for it.
  std::optional<SharedLead> offer(Viewer& viewer, const BlockSet& lacking, Time now);
  // That lead must just have been offered, and its film be held or granted.
  void board(Viewer& viewer, SharedLead lead, Time now);
  void alight(Viewer& viewer, Time now);

  void advance(Time now);
  Time deadline() const { return review_at_; }

 private:
  using Key = std::tuple<TitleId, ServiceGroupId, Phase>;
  struct Start {
    absl::InlinedVector<ViewerId, 4> callers;  // the first few who have wanted it
    StreamId stream{};                         // none until it is opened
    Time until;
    capacity::Lease lease;
  };

  Start& start_of(const Viewer& viewer, const Ride& ride);
  bool is_crowded(Viewer& viewer, Time now);

  Plant& plant_;
  absl::btree_map<Key, Start> starts_;
  // When unicast starts, in turn, would have served all who have asked in each service group.
  absl::flat_hash_map<ServiceGroupId, Time> served_by_;
  Time review_at_ = kNever;
};

}  // namespace kvod::sharing
