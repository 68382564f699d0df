#include "service/store/backup/stored_catalog.h"

#include "service/store/format/keys.h"
#include "service/store/format/old_titles.h"

namespace kvod::store {
namespace {

bool has_old_titles(const Entries& entries) {
  const auto first = entries.lower_bound(std::string(keys::kOldTitles));
  return first != entries.end() && first->first.starts_with(keys::kOldTitles);
}

// The store's catalog at one instant, and the conditions that hold while a key is as it was then.
struct Snapshot {
  explicit Snapshot(Client& client) {
    std::int64_t revision = 0;
    for (const std::string_view prefix :
         {keys::kFilms, keys::kOldTitles, keys::kPurged, keys::kZone, keys::kIndex}) {
      revision = client.scan(prefix, revision, [&](const Entry& entry) {
        revisions[entry.key] = entry.revision;
        (prefix == keys::kIndex ? index : entries)[entry.key] = entry.value;
      });
    }
    Entries upgraded = entries;
    upgrade_stored_titles(client, upgraded);
    for (const auto& [key, value] : upgraded) catalog.add(key, value);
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
    if (wanted.films.contains(film_key) || !stored.entries.contains(key)) continue;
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
  // The old titles go last, since they are the sign that an upgrade is unfinished.
  std::vector last{erase(keys_under(keys::kOldTitles)), erase(keys_under(keys::kOldNames)),
                   erase(one_key(keys::kUpgraded))};
  if (!catalog.zone.empty()) last.push_back(put(keys::kZone, catalog.zone));
  batches.commit(std::move(last));
}

void upgrade_stored_titles(Client& client, Entries& entries) {
  if (!has_old_titles(entries)) return;
  const Json mark = one_key(keys::kUpgraded);
  const Json note = when({last_changed(mark, 0)}, {put(keys::kUpgraded, encode(date_now()))});
  const Json unless_gone = when({last_changed(keys_under(keys::kOldTitles), 0)}, {}, {note});
  const std::optional<Entry> noted = found(client.commit({unless_gone, get(mark)}).results.at(1));
  upgrade_titles(entries, TitleSource::kLiveStore, noted ? decode_date(noted->value) : date_now());
}

}  // namespace kvod::store
