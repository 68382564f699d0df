#include "service/store/slices/stop_merger.h"

#include <ranges>

namespace kvod::store {
namespace {

void change(Entries& entries, const Entries& changes) {
  for (const auto& [key, value] : changes) {
    if (value.empty()) {
      entries.erase(key);
    } else {
      entries[key] = value;
    }
  }
}

}  // namespace

StopMerger::StopMerger(const Entries& remembered) : list_(remembered) {
  std::erase_if(list_, [](const auto& entry) { return !slice_of_key(entry.first); });
}

Entries StopMerger::hear_all(std::uint32_t group, std::size_t groups, Entries stored) {
  const auto value = stored.find(std::string(kDeedKey));
  Deed deed = decode_deed(value == stored.end() ? "" : value->second, group, groups);
  // A group that was made anew, or whose disks went back, counts its epochs from further back.
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    Deed::Owner& source = sources_[slice];
    if (source.group == group && deed.owners[slice].epoch < source.epoch) source = {};
  }
  copies_[group] = {std::move(deed), std::move(stored)};
  return take_from_latest_owners();
}

Entries StopMerger::hear_changes(std::uint32_t group, std::size_t groups, const Entries& changed) {
  Copy& copy = copies_.at(group);
  const auto value = changed.find(std::string(kDeedKey));
  if (value != changed.end()) copy.deed = decode_deed(value->second, group, groups);
  change(copy.entries, changed);
  if (value != changed.end()) return take_from_latest_owners();

  Entries changes = changed;
  std::erase_if(changes, [&](const auto& entry) {
    const std::optional<int> slice = slice_of_key(entry.first);
    return !slice || !copy.deed.holds(*slice) || sources_[*slice].group != group;
  });
  change(list_, changes);
  return changes;
}

Entries StopMerger::take_from_latest_owners() {
  Slices taken;
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    for (const auto& [group, copy] : std::views::reverse(copies_)) {
      const Deed::Owner& claim = copy.deed.owners[slice];
      if (!copy.deed.holds(slice) || claim.epoch < sources_[slice].epoch) continue;
      sources_[slice] = claim;
      taken.set(slice);
    }
  }
  Entries changes;
  for (const auto& [key, value] : list_) {
    if (taken[*slice_of_key(key)]) changes[key] = "";
  }
  for (const auto& [group, copy] : copies_) {
    for (const auto& [key, value] : copy.entries) {
      const std::optional<int> slice = slice_of_key(key);
      if (slice && taken[*slice] && sources_[*slice].group == group) changes[key] = value;
    }
  }
  std::erase_if(changes, [this](const auto& entry) {
    const auto listed = list_.find(entry.first);
    return listed != list_.end() && listed->second == entry.second;
  });
  change(list_, changes);
  return changes;
}

}  // namespace kvod::store
