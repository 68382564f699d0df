#pragma once

#include "base/core/phase.h"
#include "service/capacity/budget.h"

namespace kvod::sharing {

// The blocks that have yet to fall due at this phase.
inline BlockRange still_to_come(const Timeline& timeline, Phase phase, Time now) {
  return {due_until(timeline, phase, now), timeline.blocks()};
}

// One stream's place in a budget: a lease for each run of the blocks that it has yet to send.
class StreamLease {
 public:
  // Those of `blocks` that are due already are left out.
  void book(capacity::Budget& budget, const Timeline& timeline, Rate rate, Phase phase,
            const BlockSet& blocks, Time now) {
    const BlockRange coming = still_to_come(timeline, phase, now);
    BlockSet wanted = blocks & coming;
    const bool unchanged = wanted == (blocks_ & coming);
    blocks_ = std::move(wanted);
    if (unchanged) return;
    leases_.clear();
    for (const BlockRange run : blocks_) {
      leases_.push_back(budget.book(
          {rate, due_at(timeline, phase, run.from), due_at(timeline, phase, run.until)}));
      // That one covers all the later runs, which would otherwise each count as a stream.
      if (leases_.back().is_endless()) break;
    }
  }

  const BlockSet& blocks() const { return blocks_; }

 private:
  BlockSet blocks_;
  absl::InlinedVector<capacity::Lease, 1> leases_;
};

}  // namespace kvod::sharing
