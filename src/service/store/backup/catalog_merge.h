#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "service/store/format/film_values.h"

namespace kvod::store {

// What one source says of the catalog.
struct CatalogState {
  // Of a backup's entries, whichever release wrote them. Throws Error like add().
  static CatalogState of_copy(Entries entries);

  // Takes in a film, the mark of a purge or the time zone. Throws Error if it is damaged.
  void add(const std::string& key, const std::string& value);

  std::map<TitleId, Title> titles() const;
  // How many of its films and purges `other` lacks, or has without some change.
  std::size_t lead_over(const CatalogState& other) const;

  std::map<FilmKey, Film> films;
  std::set<TitleId> purged;
  std::string zone;  // as it is stored; empty if there is none
};

// The names of the titles that are not as the backup has them.
struct CatalogChanges {
  std::vector<std::string> added;  // since the backup, and kept with their keys
  std::vector<std::string> retired;
  std::vector<std::string> purged;
  std::vector<std::string> changed;  // in any other way
};

// Brings `older` up to date with `newer`. A purge holds, whoever tells of it, and of each film the
// newest of each part.
void absorb(CatalogState& older, const CatalogState& newer);

// The same, once every source is in. Of two films that claim one name, the one that claimed it last
// stays on view, and the other is retired. An id goes the same way.
CatalogChanges merge(CatalogState& older, const CatalogState& newer);

}  // namespace kvod::store
