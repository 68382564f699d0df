#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/core/ids.h"

namespace kvod::transport {

struct BlockRange {
  BlockIndex from = 0;
  BlockIndex until = 0;

  bool contains(BlockIndex block) const { return from <= block && block < until; }
};

// A set of blocks that is nearly always one or two runs.
class BlockSet {
 public:
  // The first block from `block` on that is not in the set.
  BlockIndex first_absent(BlockIndex block) const {
    for (const BlockRange& run : runs_) {
      if (run.contains(block)) return run.until;
    }
    return block;
  }
  bool contains(BlockIndex block) const { return first_absent(block) != block; }

  void insert(BlockIndex block) {
    const BlockIndex until = first_absent(block + 1);
    const auto ending_at = [this](BlockIndex end) {
      return std::ranges::find(runs_, end, &BlockRange::until);
    };
    if (contains(block)) return;
    if (until > block + 1) runs_.erase(ending_at(until));
    if (const auto before = ending_at(block); before != runs_.end()) {
      before->until = until;
    } else {
      runs_.push_back({block, until});
    }
  }

 private:
  absl::InlinedVector<BlockRange, 2> runs_;  // none touches another
};

}  // namespace kvod::transport
