#include "film/replication/placement_watch.h"

#include "base/core/inventory.h"

namespace kvod::replication {
namespace {

using Inventories = std::map<ServerId, std::shared_ptr<const Inventory>>;

// A server that has told nothing counts as one with an empty disk.
const Inventory& inventory_of(ServerId server, const Inventories& inventories) {
  static const Inventory empty;
  const auto told = inventories.find(server);
  return told == inventories.end() ? empty : *told->second;
}

void add_what_only_one_says(const Inventory& one, const Inventory& other,
                            absl::flat_hash_set<TitleId>& titles) {
  for (const TitleId film : one.films) {
    if (!other.films.contains(film)) titles.insert(film);
  }
  for (const auto& [film, copies] : one.copies_asked) {
    if (Inventory::number_for(film, other.copies_asked) != copies) titles.insert(film);
  }
}

}  // namespace

std::vector<TitleId> PlacementWatch::affected(const Directory& directory,
                                              std::span<const TitleId> changed) {
  absl::flat_hash_set<TitleId> titles(changed.begin(), changed.end());
  bool ranks_changed =
      level_ != directory.level || servers_ != directory.servers || sites_ != directory.sites;
  for (const auto& [server, address] : directory.servers) {
    const Inventory& before = inventory_of(server, inventories_);
    const Inventory& now = inventory_of(server, directory.inventories);
    if (&before == &now) continue;
    ranks_changed |= before.leaving != now.leaving || before.takes_films != now.takes_films;
    add_what_only_one_says(before, now, titles);
    add_what_only_one_says(now, before, titles);
  }
  if (ranks_changed) {
    for (const auto& [id, title] : directory.titles()) titles.insert(id);
  }
  level_ = directory.level;
  servers_ = directory.servers;
  sites_ = directory.sites;
  inventories_ = directory.inventories;
  return {titles.begin(), titles.end()};
}

}  // namespace kvod::replication
