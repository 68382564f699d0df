#include "service/access/block_table.h"

#include <bit>
#include <ranges>
#include <utility>

#include "base/core/error.h"

namespace kvod::access {

BlockTable::Mask BlockTable::mask_of(BlockRange blocks, BlockIndex start) {
  const auto below = [start](std::int64_t block) {
    return (Mask{1} << std::clamp<std::int64_t>(block - start, 0, kPageBlocks)) - 1;
  };
  return below(blocks.until) & ~below(blocks.from);
}

void BlockTable::insert(const wire::BlockName& name, Entry entry) {
  const wire::BlockName start = start_of(name);
  Page& page = pages_[start];
  if (page.present == 0) {
    page.entries = std::make_unique<std::array<Entry, kPageBlocks>>();
    std::vector<BlockIndex>& starts = titles_[name.title][raw(name.track)];
    starts.insert(std::ranges::lower_bound(starts, start.index), start.index);
  }
  const BlockIndex slot = name.index - start.index;
  ensure((page.present >> slot & 1U) == 0, "a block is inserted once");
  page.present |= Mask{1} << slot;
  (*page.entries)[slot] = std::move(entry);
}

BlockTable::Entry BlockTable::extract(const wire::BlockName& name) {
  Entry* const place = find(name);
  ensure(place != nullptr, "only a block that is held is extracted");
  Entry entry = std::exchange(*place, {});
  const wire::BlockName start = start_of(name);
  const auto page = pages_.find(start);
  page->second.present &= ~(Mask{1} << (name.index - start.index));
  if (page->second.present == 0) {
    pages_.erase(page);
    Starts& both = titles_.at(name.title);
    std::vector<BlockIndex>& starts = both[raw(name.track)];
    starts.erase(std::ranges::lower_bound(starts, start.index));
    if (both[0].empty() && both[1].empty()) titles_.erase(name.title);
  }
  return entry;
}

BlockTable::Entry* BlockTable::find(const wire::BlockName& name) const {
  const auto page = pages_.find(start_of(name));
  if (page == pages_.end()) return nullptr;
  const BlockIndex slot = name.index - page->first.index;
  return (page->second.present >> slot & 1U) != 0 ? &(*page->second.entries)[slot] : nullptr;
}

bool BlockTable::holds_any(const wire::BlockName& from, BlockIndex until) const {
  for (std::int64_t next = start_of(from).index; next < until; next += kPageBlocks) {
    const auto start = static_cast<BlockIndex>(next);
    const auto page = pages_.find({from.title, from.track, start});
    if (page != pages_.end() && (page->second.present & mask_of({from.index, until}, start)) != 0) {
      return true;
    }
  }
  return false;
}

bool BlockTable::holds_any(TitleId title, Track track) const {
  const auto found = titles_.find(title);
  return found != titles_.end() && !found->second[raw(track)].empty();
}

std::vector<BlockIndex> BlockTable::list(TitleId title, Track track, const BlockSet& except) const {
  std::vector<BlockIndex> blocks;
  const auto found = titles_.find(title);
  if (found == titles_.end()) return blocks;
  const auto* first_run = except.begin();
  for (const BlockIndex start : found->second[raw(track)]) {
    while (first_run != except.end() && first_run->until <= start) ++first_run;
    Mask wanted = mask_of({start, kLastBlock}, start);
    for (const auto* run = first_run; run != except.end() && run->from - kPageBlocks < start;
         ++run) {
      wanted &= ~mask_of(*run, start);
    }
    if (wanted != 0) wanted &= pages_.at({title, track, start}).present;
    for (; wanted != 0; wanted &= wanted - 1) blocks.push_back(start + std::countr_zero(wanted));
  }
  return blocks;
}

std::vector<TitleId> BlockTable::titles() const {
  const auto keys = std::views::keys(titles_);
  std::vector<TitleId> titles(keys.begin(), keys.end());
  std::ranges::sort(titles);
  return titles;
}

// Only those with enough pages to be the fullest are counted.
TitleId BlockTable::fullest_title() const {
  std::pair<std::size_t, TitleId> fullest{};
  for (const auto& [title, starts] : titles_) {
    if ((starts[0].size() + starts[1].size()) * kPageBlocks < fullest.first) continue;
    std::size_t blocks = 0;
    for (const Track track : {Track::kPlay, Track::kScan}) {
      for (const BlockIndex start : starts[raw(track)]) {
        blocks += std::popcount(pages_.at({title, track, start}).present);
      }
    }
    fullest = std::max(fullest, {blocks, title});
  }
  return fullest.second;
}

}  // namespace kvod::access
