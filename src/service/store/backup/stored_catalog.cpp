#include "service/store/backup/stored_catalog.h"

#include "service/store/format/keys.h"
#include "service/store/migrations/first_level/to_first_level.h"

namespace kvod::store {
namespace {

// The store's catalog at one instant, and the conditions that hold while a key is as it was then.
struct Snapshot {
  explicit Snapshot(Client& client) {
    await_migrated_catalog(client);
    std::int64_t revision = 0;
    for (const std::string_view prefix : {keys::kFilms, keys::kPurged, keys::kZone, keys::kIndex}) {
      revision = client.scan(prefix, revision, [&](const Entry& entry) {
        revisions[entry.key] = entry.revision;
        (prefix == keys::kIndex ? index : entries)[entry.key] = entry.value;
      });
    }
    for (const auto& [key, value] : entries) catalog.add(key, value);
  }

  Json unchanged(const std::string& key) const {
    const auto stored = revisions.find(key);
    return last_changed(one_key(key), stored == revisions.end() ? 0 : stored->second);
  }

  Entries entries;
  Entries index;
  CatalogState catalog;
  std::map<std::string, std::int64_t> revisions;
};

bool has_entry(const Entries& entries, const std::string& key, const std::string& value) {
  const auto entry = entries.find(key);
  return entry != entries.end() && entry->second == value;
}

// Returns whether there was any. Films may have swapped names, so this is a step of its own.
bool erase_stale_index(const Snapshot& stored, const CatalogState& wanted, Batches& batches) {
  Entries index;
  for (const auto& [key, film] : wanted.films) index.merge(index_of(film));
  bool any = false;
  for (const auto& [key, owner] : stored.index) {
    if (has_entry(index, key, owner)) continue;
    batches.add(when({stored.unchanged(key), stored.unchanged(keys::film(decode_name(owner)))},
                     {erase(one_key(key))}));
    any = true;
  }
  return any;
}

// Likewise.
bool write_purges(const Snapshot& stored, const CatalogState& wanted, Batches& batches) {
  bool any = false;
  for (const TitleId id : wanted.purged) {
    if (stored.catalog.purged.contains(id)) continue;
    batches.add(
        when({}, {put(keys::purged(id), encode(id)), erase(keys_under(keys::attached_to(id)))}));
    any = true;
  }
  for (const auto& [film_key, film] : stored.catalog.films) {
    const std::string key = keys::film(film_key);
    if (wanted.films.contains(film_key)) continue;
    batches.add(when({stored.unchanged(key)}, {erase(one_key(key))}));
    any = true;
  }
  return any;
}

// The index may take many transactions. The film comes in the last, so that an interruption leaves
// the catalog plainly unfinished, and never leaves a film that commands cannot find.
void write_film(const Snapshot& stored, const Film& film, const Entries& index, Batches& batches) {
  const std::string film_key = keys::film(film.key);
  // A film that is absent once more has had all its editions purged, so one stands for them all.
  const std::vector as_it_was{stored.unchanged(film_key),
                              stored.unchanged(keys::purged(film.latest().asset.id))};
  std::vector<Json> conditions = as_it_was;
  std::vector<Json> puts;
  for (const auto& [key, owner] : index) {
    if (conditions.size() == Batches::kMostNested) {
      batches.add(when(std::exchange(conditions, as_it_was), std::exchange(puts, {})));
    }
    conditions.push_back(stored.unchanged(key));
    puts.push_back(put(key, owner));
  }
  puts.push_back(put(film_key, encode(film)));
  batches.add(when(std::move(conditions), std::move(puts)));
}

// Returns whether there was any.
bool write_films(const Snapshot& stored, const CatalogState& wanted, Batches& batches) {
  bool any = false;
  for (const auto& [film_key, film] : wanted.films) {
    Entries missing = index_of(film);
    std::erase_if(missing, [&](const auto& entry) { return stored.index.contains(entry.first); });
    if (missing.empty() && has_entry(stored.entries, keys::film(film_key), encode(film))) continue;
    write_film(stored, film, missing, batches);
    any = true;
  }
  return any;
}

}  // namespace

CatalogState read_catalog(Client& client) { return Snapshot(client).catalog; }

void raise_catalog_to(Client& client, const CatalogState& catalog, Batches& batches) {
  for (bool more = true; more; batches.flush()) {
    const Snapshot stored(client);
    CatalogState wanted = catalog;
    merge(wanted, stored.catalog);
    more = erase_stale_index(stored, wanted, batches) || write_purges(stored, wanted, batches) ||
           write_films(stored, wanted, batches);
  }
  if (!catalog.zone.empty()) batches.commit({put(keys::kZone, catalog.zone)});
}

}  // namespace kvod::store
