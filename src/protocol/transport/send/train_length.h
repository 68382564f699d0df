#pragma once

#include "protocol/transport/lane/heard_groups.h"
#include "protocol/transport/send/lane_set.h"

namespace kvod::transport {

// Chooses between short and long trains for one group on the plant. A train costs nearly the same
// at any length, but a long one takes most of a line's queue. So they are long only while the
// group has its boxes' lines to itself. See journal/fewer-trains.md.
class TrainLength {
 public:
  TrainLength(LaneSet& lanes, BacklogId group) : lanes_(lanes), group_(group) {}

  // One of those lines needs its queue for something else. That box may be leaving the group, so
  // the trains stay short for as long as the group may go on reaching it.
  void shorten(Time now) {
    short_until_ = now + HeardGroups::kLeaving;
    announce(false);
  }
  void lengthen(Time now) { announce(now >= short_until_); }

 private:
  void announce(bool is_long) {
    if (std::exchange(is_long_, is_long) == is_long) return;
    lanes_.post_to_all(order::GroupTrains{group_, is_long});
  }

  LaneSet& lanes_;
  BacklogId group_;
  Time short_until_;
  bool is_long_ = false;
};

}  // namespace kvod::transport
