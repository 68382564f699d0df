#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/core/title.h"

namespace kvod::store {

// What one source says of the catalog.
struct CatalogState {
  std::map<TitleId, Title> titles;
  std::set<TitleId> purged;

  // Takes in an entry under keys::kTitles or keys::kPurged. Throws Error if it is damaged.
  void add(const std::string& key, const std::string& value);

  // How many of its titles and purges `other` lacks, or has without some change.
  std::size_t lead_over(const CatalogState& other) const;
};

// The names of the titles that are not as the backup has them.
struct CatalogChanges {
  std::vector<std::string> added;  // since the backup, and kept with their keys
  std::vector<std::string> retired;
  std::vector<std::string> purged;
  std::vector<std::string> changed;  // in any other way
};

// Brings `older` up to date with `newer`. A purge holds, whoever tells of it, and of each other
// title the newest of each part.
void absorb(CatalogState& older, const CatalogState& newer);

// The same, once every source is in. A title on view also takes what is newer in its other
// editions. Of two that claim one name, or the same viewers' positions, the one that claimed it
// last stays on view and the other is retired.
CatalogChanges merge(CatalogState& older, const CatalogState& newer);

}  // namespace kvod::store
