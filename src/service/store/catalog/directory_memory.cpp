#include "service/store/catalog/directory_memory.h"

#include <algorithm>

#include "service/store/etcd/level_keys.h"
#include "service/store/format/keys.h"
#include "service/store/migrations/copies.h"

namespace kvod::store {
namespace {

// Whoever applies a damaged value reports it.
std::optional<Film> film_if_sound(std::string_view value) {
  try {
    return decode_film(value);
  } catch (const Error&) {
    return std::nullopt;
  }
}

void note_purge(const std::string& key, std::set<TitleId>& purged) {
  if (key.starts_with(keys::kPurged)) purged.insert(TitleId{keys::id_in(key)});
}

}  // namespace

DirectoryMemory::DirectoryMemory(Entries remembered) : known_(std::move(remembered)) {
  migrate_catalog_copy(known_);
  for (const auto& [key, value] : known_) note_purge(key, purged_);
}

// Empty if no edition is left.
std::optional<Film> DirectoryMemory::unpurged(std::string_view film) const {
  std::optional<Film> rest = film_if_sound(film);
  if (rest) rest->drop_editions(purged_);
  return rest && !rest->editions.empty() ? rest : std::nullopt;
}

std::vector<Entry> DirectoryMemory::compare(const Entries& stored) {
  std::vector<Entry> changes;
  unlisted_.clear();
  listed_though_purged_.clear();
  for (const auto& [key, value] : stored) {
    note_purge(key, purged_);
    const auto ours = known_.find(key);
    if (ours != known_.end() && ours->second == value) continue;
    if (ours != known_.end()) unlisted_.insert(*ours);  // until learn() has compared the two
    changes.push_back({key, value});
  }
  for (const auto& [key, value] : known_) {
    if (stored.contains(key)) continue;
    // A store that was made anew starts low, but what this node has written stays of its level.
    if (key == level_key(known_level())) continue;
    if (key.starts_with(keys::kPurged) || key == keys::kZone ||
        (key.starts_with(keys::kFilms) && unpurged(value))) {
      unlisted_.emplace(key, value);
    } else {
      changes.push_back({.key = key});
    }
  }
  return changes;
}

void DirectoryMemory::complete(Entry& film) {
  listed_though_purged_.erase(film.key);
  const auto remembered = unlisted_.extract(film.key);
  std::optional<Film> stored = film_if_sound(film.value);
  if (!stored) return;
  const std::size_t listed = stored->editions.size();
  stored->drop_editions(purged_);
  if (stored->editions.size() < listed) listed_though_purged_.insert(film.key);
  std::optional<Film> ours = remembered ? unpurged(remembered.mapped()) : std::nullopt;
  if (ours && stored->lacks_a_change_of(*ours)) {
    ours->merge(*stored);
    unlisted_[film.key] = film.value = encode(*ours);
  } else if (stored->editions.size() < listed) {
    film.value = stored->editions.empty() ? "" : encode(*stored);
  }
}

void DirectoryMemory::learn(std::vector<Entry>& changes) {
  const std::size_t purges = purged_.size();
  for (const Entry& change : changes) note_purge(change.key, purged_);
  if (purged_.size() > purges) {
    std::erase_if(unlisted_, [this](const auto& entry) {
      const bool is_gone = entry.first.starts_with(keys::kFilms) && !unpurged(entry.second);
      if (is_gone) known_.erase(entry.first);
      return is_gone;
    });
  }
  for (Entry& change : changes) {
    if (change.key.starts_with(keys::kFilms)) {
      complete(change);
    } else {
      unlisted_.erase(change.key);
    }
    if (change.value.empty()) {
      known_.erase(change.key);
    } else if (is_intact(change.value)) {
      known_[change.key] = change.value;
    }
  }
}

// Once the last title is purged, only the purges show that the store was lost.
std::size_t DirectoryMemory::lead() const {
  const auto lost = [this](std::string_view prefix) -> std::size_t {
    return std::ranges::count_if(
        unlisted_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
  };
  return lost(keys::kFilms) + std::max(lost(keys::kPurged), listed_though_purged_.size());
}

}  // namespace kvod::store
