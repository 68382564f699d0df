#include "service/store/slices/slice_map.h"

namespace kvod::store {

SliceMap::SliceMap(std::size_t groups) { hear(decode_deed("", 0, groups)); }

void SliceMap::hear(const Deed& deed) {
  const std::scoped_lock lock(mutex_);
  deeds_.insert_or_assign(deed.group, deed);
}

Deed SliceMap::deed_of(std::uint32_t group) const {
  const std::scoped_lock lock(mutex_);
  const auto heard = deeds_.find(group);
  return heard == deeds_.end() ? Deed{.group = group} : heard->second;
}

// A claim counts only if no deed knows of a later one, so a group whose disks went back is passed
// over.
std::optional<std::uint32_t> SliceMap::group_of(int slice) const {
  const std::scoped_lock lock(mutex_);
  std::uint64_t latest = 0;
  for (const auto& [group, deed] : deeds_) latest = std::max(latest, deed.owners[slice].epoch);
  for (const auto& [group, deed] : deeds_) {
    if (deed.serves(slice) && deed.owners[slice].epoch == latest) return group;
  }
  return std::nullopt;
}

}  // namespace kvod::store
