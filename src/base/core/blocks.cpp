#include "base/core/blocks.h"

namespace kvod {

BlockSet::BlockSet() = default;

BlockIndex BlockSet::size() const {
  BlockIndex size = 0;
  for (const BlockRange run : runs_) size += run.size();
  return size;
}

BlockIndex BlockSet::first_absent(BlockIndex block) const {
  const auto run = first_ending_after(block);
  return run != end() && run->from <= block ? run->until : block;
}

BlockIndex BlockSet::first_present(BlockIndex block) const {
  const auto run = first_ending_after(block);
  return run != end() ? std::max(run->from, block) : kLastBlock;
}

void BlockSet::insert(BlockRange range) {
  if (range.empty()) return;
  if (empty() || runs_.back().until < range.from) return runs_.push_back(range);
  const auto first = std::ranges::lower_bound(runs_, range.from, {}, &BlockRange::until);
  auto last = first;
  for (; last != runs_.end() && last->from <= range.until; ++last) {
    range = {std::min(range.from, last->from), std::max(range.until, last->until)};
  }
  if (first == last) {
    runs_.insert(first, range);
  } else {
    *first = range;
    runs_.erase(first + 1, last);
  }
}

void BlockSet::insert(const BlockSet& other) {
  if (empty()) return runs_.assign(other.begin(), other.end());
  for (const BlockRange run : other) insert(run);
}

void BlockSet::erase(BlockRange range) {
  if (range.empty()) return;
  auto first = std::ranges::upper_bound(runs_, range.from, {}, &BlockRange::until);
  if (first == runs_.end() || first->from >= range.until) return;
  if (first->from < range.from) {
    const BlockRange rest{range.until, first->until};
    first->until = range.from;
    if (!rest.empty()) {
      runs_.insert(first + 1, rest);
      return;
    }
    ++first;
  }
  auto last = first;
  while (last != runs_.end() && last->until <= range.until) ++last;
  if (last != runs_.end()) last->from = std::max(last->from, range.until);
  runs_.erase(first, last);
}

void BlockSet::erase(const BlockSet& other) {
  const BlockRange within = hull();
  for (auto run = other.first_ending_after(within.from);
       run != other.end() && run->from < within.until; ++run) {
    erase(*run);
  }
}

void BlockSet::append(const BlockSet& set, BlockRange range) {
  if (range.empty()) return;
  for (auto run = set.first_ending_after(range.from); run != set.end() && run->from < range.until;
       ++run) {
    // Cut in place: to copy a run that has just been written in halves stalls the processor.
    BlockRange& common = runs_.emplace_back(*run);
    if (run->from < range.from) common.from = range.from;
    if (run->until > range.until) common.until = range.until;
  }
}

BlockSet operator&(const BlockSet& set, BlockRange range) {
  BlockSet both;
  both.append(set, range);
  return both;
}

BlockSet operator&(const BlockSet& a, const BlockSet& b) {
  BlockSet both;
  const bool a_is_simpler = a.runs_.size() <= b.runs_.size();
  for (const BlockRange run : a_is_simpler ? a : b) both.append(a_is_simpler ? b : a, run);
  return both;
}

}  // namespace kvod
