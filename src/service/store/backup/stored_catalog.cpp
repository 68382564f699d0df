#include "service/store/backup/stored_catalog.h"

#include "service/store/backup/batches.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/format/versions.h"

namespace kvod::store {
namespace {

// The store's catalog at one instant, and the conditions that hold while a key is as it was then.
struct Snapshot {
  explicit Snapshot(Client& client) {
    std::int64_t revision = 0;
    for (const std::string_view prefix : {keys::kTitles, keys::kPurged, keys::kNames}) {
      revision = client.scan(prefix, revision, [&](const Entry& entry) {
        revisions[entry.key] = entry.revision;
        if (prefix == keys::kNames) {
          names[entry.key] = decode_name(entry.value);
        } else {
          catalog.add(entry.key, entry.value);
        }
      });
    }
  }

  Json unchanged(const std::string& key) const {
    const auto stored = revisions.find(key);
    return last_changed(one_key(key), stored == revisions.end() ? 0 : stored->second);
  }

  CatalogState catalog;
  std::map<std::string, TitleId> names;  // by their keys
  std::map<std::string, std::int64_t> revisions;
};

// Returns whether there was any. Titles may have swapped names, so this is a step of its own.
bool free_names(const Snapshot& stored, const CatalogState& wanted, Batches& batches) {
  bool any = false;
  for (const auto& [key, id] : stored.names) {
    const auto kept = wanted.titles.find(id);
    const bool listed = kept != wanted.titles.end();
    if (listed && !kept->second.retired && keys::of_name(kept->second.name) == key) continue;
    batches.add(
        when({stored.unchanged(key), stored.unchanged(keys::of(id))}, {erase(one_key(key))}), 0);
    any = true;
  }
  return any;
}

// Likewise.
bool write_titles(const Snapshot& stored, const CatalogState& wanted, Batches& batches) {
  bool any = false;
  for (const TitleId id : wanted.purged) {
    if (stored.catalog.purged.contains(id) && !stored.catalog.titles.contains(id)) continue;
    batches.add(when({}, {erase(one_key(keys::of(id))), put(keys::purged(id), encode(id)),
                          erase(keys_under(keys::attached_to(id)))}),
                0);
    any = true;
  }
  for (const auto& [id, title] : wanted.titles) {
    const std::string name = keys::of_name(title.name);
    const auto had = stored.catalog.titles.find(id);
    const bool is_there = had != stored.catalog.titles.end() && had->second == title;
    if (is_there && (title.retired || stored.names.contains(name))) continue;
    const std::string value = encode(title);
    std::vector conditions{stored.unchanged(keys::of(id)), stored.unchanged(keys::purged(id))};
    std::vector puts{put(keys::of(id), value)};
    if (!title.retired) {
      conditions.push_back(stored.unchanged(name));
      puts.push_back(put(name, encode(id)));
    }
    batches.add(when(std::move(conditions), std::move(puts)), value.size());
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
    more = free_names(stored, wanted, batches) || write_titles(stored, wanted, batches);
  }
}

// Every node tries this as it starts, so one that is beaten to a title looks again.
void give_first_versions(Client& client) {
  for (bool beaten = true; std::exchange(beaten, false);) {
    const Snapshot stored(client);
    for (const std::string_view mark : {keys::kRestoring, keys::kUnheard, keys::kRebuilt}) {
      if (client.read(mark)) return;
    }
    std::set<TitleId> on_view;
    for (const auto& [id, title] : stored.catalog.titles) {
      if (!title.retired) on_view.insert(title.viewings_id());
    }
    Batches batches(client);
    for (auto [id, title] : stored.catalog.titles) {
      if (beaten) break;
      if (title.version != 0) continue;
      give_first_version(title, title.retired && on_view.contains(title.viewings_id()));
      const std::string value = encode(title);
      batches.add(when({stored.unchanged(keys::of(id))}, {put(keys::of(id), value)}), value.size(),
                  [&](const Json& result) { beaten |= !held(result); });
    }
    batches.flush();
  }
}

}  // namespace kvod::store
