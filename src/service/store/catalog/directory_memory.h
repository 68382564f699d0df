#pragma once

#include <set>
#include <vector>

#include "service/store/etcd/requests.h"
#include "service/store/format/film_values.h"

namespace kvod::store {

// The entries of the directory as a node knows them: the store's, and whatever films, changes and
// purges the store has lost.
class DirectoryMemory {
 public:
  explicit DirectoryMemory(Entries remembered = {});

  // Returns the changes that a whole reading of the store implies. They must be learnt next.
  std::vector<Entry> compare(const Entries& stored);
  // Takes in the store's changes, and puts into each whatever only this node remembers.
  void learn(std::vector<Entry>& changes);

  const Entries& known() const { return known_; }
  const Entries& unlisted() const { return unlisted_; }  // the store lacks these, or has older ones
  std::size_t lead() const;                              // over the store, in titles

 private:
  std::optional<Film> unpurged(std::string_view film) const;
  void complete(Entry& film);

  Entries known_;
  Entries unlisted_;
  std::set<TitleId> purged_;
  std::set<std::string> listed_though_purged_;  // the keys of films that have such an edition
};

}  // namespace kvod::store
