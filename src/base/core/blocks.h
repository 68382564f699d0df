#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>

#include "base/core/ids.h"

namespace kvod {

inline constexpr BlockIndex kLastBlock = std::numeric_limits<BlockIndex>::max();

// The blocks from `from` up to, but not including, `until`.
struct BlockRange {
  BlockIndex from = 0;
  BlockIndex until = 0;

  bool empty() const { return until <= from; }
  BlockIndex size() const { return empty() ? 0 : until - from; }
  bool contains(BlockIndex block) const { return from <= block && block < until; }
  bool operator==(const BlockRange&) const = default;

  friend BlockRange operator&(BlockRange a, BlockRange b) {
    return {std::max(a.from, b.from), std::min(a.until, b.until)};
  }
};

// A set of blocks, which is nearly always a few runs. It iterates over them in order.
class BlockSet {
 public:
  BlockSet();  // not inline, or GCC takes the unused runs for uninitialized values
  BlockSet(BlockRange range) { insert(range); }  // a range is a set

  auto begin() const { return runs_.begin(); }
  auto end() const { return runs_.end(); }
  bool empty() const { return runs_.empty(); }
  BlockIndex size() const;
  // The least range that holds them all.
  BlockRange hull() const {
    return empty() ? BlockRange{} : BlockRange{runs_.front().from, runs_.back().until};
  }

  // The first block from `block` on that is not in the set.
  BlockIndex first_absent(BlockIndex block) const;
  // The first block from `block` on that is in the set, or kLastBlock.
  BlockIndex first_present(BlockIndex block) const;
  bool contains(BlockIndex block) const { return first_absent(block) != block; }
  bool intersects(BlockRange range) const {
    return !range.empty() && first_present(range.from) < range.until;
  }

  void insert(BlockRange range);
  void insert(BlockIndex block) { insert({block, block + 1}); }
  void insert(const BlockSet& other);
  void erase(BlockRange range);
  void erase(const BlockSet& other);

  bool operator==(const BlockSet&) const = default;
  friend BlockSet operator&(const BlockSet& set, BlockRange range);
  friend BlockSet operator&(const BlockSet& a, const BlockSet& b);
  friend BlockSet operator-(BlockSet a, const BlockSet& b) {
    a.erase(b);
    return a;
  }

 private:
  using Runs = absl::InlinedVector<BlockRange, 3>;

  Runs::const_iterator first_ending_after(BlockIndex block) const {
    return std::ranges::upper_bound(runs_, block, {}, &BlockRange::until);
  }

  // What the two have in common, which must lie beyond every run so far.
  void append(const BlockSet& set, BlockRange range);

  Runs runs_;  // none is empty, or touches another
};

}  // namespace kvod
