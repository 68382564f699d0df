#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <vector>

#include "base/core/blocks.h"
#include "base/core/time.h"
#include "protocol/wire/block.h"

namespace kvod::access {

// The synch buffer's blocks, by name. They come in runs, so neighbors share a page, and a bit says
// which of a page's are there. Most questions then cost one miss of the cache, where a tree of the
// blocks cost one at each level.
class BlockTable {
 public:
  struct Entry {
    wire::BlockRef block;
    Duration film{};
    Time used;
    std::uint32_t doubts = 0;
  };

  // The block must be absent for the first, and present for the second.
  void insert(const wire::BlockName& name, Entry entry);
  Entry extract(const wire::BlockName& name);
  Entry* find(const wire::BlockName& name) const;

  // Of the blocks of that track from `from` up to `until`.
  bool holds_any(const wire::BlockName& from, BlockIndex until) const;
  bool holds_any(TitleId title, Track track) const;
  // A track's blocks in order, but for those in `except`, whose pages are not even looked up.
  std::vector<BlockIndex> list(TitleId title, Track track, const BlockSet& except = {}) const;

  std::size_t count_titles() const { return titles_.size(); }
  std::vector<TitleId> titles() const;  // in order
  TitleId fullest_title() const;        // there must be one

 private:
  static constexpr BlockIndex kPageBlocks = 16;
  using Mask = std::uint32_t;
  struct Page {
    Mask present = 0;
    std::unique_ptr<std::array<Entry, kPageBlocks>> entries;
  };
  // The first block of each of a title's pages, by track and in order.
  using Starts = std::array<std::vector<BlockIndex>, 2>;

  static wire::BlockName start_of(const wire::BlockName& name) {
    return {name.title, name.track, name.index & -kPageBlocks};
  }
  static Mask mask_of(BlockRange blocks, BlockIndex start);

  // Nothing may depend on the order of these.
  absl::flat_hash_map<wire::BlockName, Page> pages_;  // by their first blocks
  absl::flat_hash_map<TitleId, Starts> titles_;
};

}  // namespace kvod::access
