#include "service/store/store_config.h"

#include "base/core/error.h"
#include "service/store/known_groups.h"

namespace kvod::store {

std::size_t StoreConfig::count_groups() const { return known ? known->size() : 1; }

StoreConfig StoreConfig::of_group(std::size_t number) const {
  ensure(number < count_groups(), "the store has that group");
  if (number == group) return *this;
  KnownGroups::Group its = known->at(number);
  StoreConfig other = *this;
  other.group = static_cast<std::uint32_t>(number);
  other.ids = std::move(its.ids);
  other.members = std::move(its.members);
  other.latest_move = std::move(its.latest_move);
  other.latest_revision = std::move(its.latest_revision);
  return other;
}

std::vector<StoreConfig> StoreConfig::groups() const {
  std::vector<StoreConfig> all;
  while (all.size() < count_groups()) all.push_back(of_group(all.size()));
  return all;
}

}  // namespace kvod::store
