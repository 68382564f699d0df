#include "service/store/backup/catalog_merge.h"

#include <algorithm>

#include "base/core/error.h"
#include "service/store/format/keys.h"
#include "service/store/migrations/copies.h"

namespace kvod::store {
namespace {

void keep_newest(std::map<FilmKey, Film>& films, const Film& film) {
  const auto [kept, is_new] = films.try_emplace(film.key, film);
  if (!is_new) kept->second.merge(film);
}

// A loser's part gets only the next version, so that any change by the operator beats this one.
void settle_rivals(CatalogState& catalog, const CatalogState& newer) {
  std::vector<Film*> films;
  films.reserve(catalog.films.size());
  for (auto& [key, film] : catalog.films) films.push_back(&film);
  std::ranges::stable_sort(films, std::greater(), [&](const Film* film) {
    return std::tuple(film->is_on_view(),
                      std::max({film->name.version, film->current.version, film->retired.version}),
                      film->version, newer.films.contains(film->key));
  });
  std::set<std::string> names;
  std::set<std::string> ids;
  const auto is_taken = [&](const std::string& id) { return !ids.insert(id).second; };
  for (Film* film : films) {
    if (film->is_on_view() && !names.insert(film->name.value).second) film->retired.set(true);
    Identity identity = film->identity.value;
    while (is_taken(identity.id)) identity.id = distinct_id(identity.id, film->key);
    std::erase_if(identity.aliases, is_taken);
    if (identity != film->identity.value) film->identity.set(identity);
    film->version = std::max({film->version, film->retired.version, film->identity.version});
  }
}

}  // namespace

CatalogState CatalogState::of_copy(Entries entries) {
  migrate_catalog_copy(entries);
  CatalogState state;
  for (const auto& [key, value] : entries) state.add(key, value);
  return state;
}

void CatalogState::add(const std::string& key, const std::string& value) {
  if (key.starts_with(keys::kPurged)) {
    purged.insert(decode_at(key, value, decode_name));
  } else if (key == keys::kZone) {
    decode_at(key, value, decode_attachment);
    zone = value;
  } else {
    const Film film = decode_at(key, value, decode_film);
    if (key != keys::film(film.key)) throw Error("a film lies under another's key");
    keep_newest(films, film);
  }
}

std::map<TitleId, Title> CatalogState::titles() const {
  std::map<TitleId, Title> all;
  for (const auto& [key, film] : films) {
    for (const auto& [id, edition] : film.editions) all.emplace(id, film.title(edition));
  }
  return all;
}

std::size_t CatalogState::lead_over(const CatalogState& other) const {
  const std::map<TitleId, Title> listed = other.titles();
  std::size_t lead = std::ranges::count_if(
      purged, [&](TitleId id) { return listed.contains(id) || !other.purged.contains(id); });
  for (auto [key, film] : films) {
    film.drop_editions(purged);
    film.drop_editions(other.purged);
    if (film.editions.empty()) continue;
    const auto theirs = other.films.find(key);
    lead += theirs == other.films.end() || theirs->second.lacks_a_change_of(film) ? 1 : 0;
  }
  return lead;
}

void absorb(CatalogState& older, const CatalogState& newer) {
  if (older.zone.empty()) older.zone = newer.zone;
  older.purged.insert(newer.purged.begin(), newer.purged.end());
  for (const auto& [key, film] : newer.films) keep_newest(older.films, film);
  for (auto& [key, film] : older.films) film.drop_editions(older.purged);
  std::erase_if(older.films, [](const auto& each) { return each.second.editions.empty(); });
}

CatalogChanges merge(CatalogState& older, const CatalogState& newer) {
  std::map<TitleId, Title> before = older.titles();
  absorb(older, newer);
  settle_rivals(older, newer);

  CatalogChanges changes;
  for (const auto& [id, title] : older.titles()) {
    const auto was = before.extract(id);
    if (!was) {
      changes.added.push_back(title.name);
      continue;
    }
    was.mapped().retired_at = title.retired_at;
    if (title.retired && !was.mapped().retired) {
      changes.retired.push_back(title.name);
    } else if (title != was.mapped() && id == older.films.at(title.film_key()).current.value) {
      changes.changed.push_back(title.name);
    }
  }
  for (const auto& [id, title] : before) changes.purged.push_back(title.name);
  for (auto* list : {&changes.added, &changes.retired, &changes.purged, &changes.changed}) {
    std::ranges::sort(*list);
  }
  return changes;
}

}  // namespace kvod::store
