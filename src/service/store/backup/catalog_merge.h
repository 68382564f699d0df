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
};

// The names of the titles that are not as the backup has them.
struct CatalogChanges {
  std::vector<std::string> added;  // since the backup, and kept with their keys
  std::vector<std::string> retired;
  std::vector<std::string> purged;
};

// Brings `older` up to date with `newer`. Titles go from on view to retired to purged, and the
// furthest state holds, whoever tells of it: one that was unretired since can safely be so again.
// Of two that claim one name, the newer keeps it and the other is retired.
CatalogChanges merge(CatalogState& older, const CatalogState& newer);

}  // namespace kvod::store
