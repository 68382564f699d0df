#include "service/store/backup/backup.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/os/entropy.h"
#include "service/store/backup/archive.h"
#include "service/store/backup/batches.h"
#include "service/store/backup/offers.h"
#include "service/store/backup/stored_catalog.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/store_name.h"
#include "service/store/format/keys.h"
#include "service/store/sessions/pack.h"
#include "service/store/sessions/stored_orders.h"
#include "service/store/subscribers/forgetting.h"
#include "service/store/subscribers/record_ranges.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = std::chrono::seconds(15);

// A backup of 5.0.0 or later begins with the name of its store, and its own date.
bool is_of_the_origin(const std::string& key) {
  return key == keys::kStoreName || key == keys::kBackedUp;
}

// The catalog is merged with what is newer. Whatever else a backup holds is put back as it is.
bool is_of_the_catalog(const std::string& key) {
  return !key.starts_with(keys::kViewings) && !key.starts_with(keys::kRecords) &&
         !key.starts_with(keys::kOrders) && !key.starts_with(keys::kAttached) &&
         !key.starts_with(keys::kCaptures) && !is_of_the_origin(key);
}

// Takes entries in the order of a backup, where a pack comes after the keys that hide parts of it.
class Tally {
 public:
  explicit Tally(std::map<SubscriberId, Date> forgotten = {}) : forgotten_(std::move(forgotten)) {}

  void add(const std::string& key, const std::string& value) {
    if (keys::is_pack(key)) {
      for (const auto& [name, packed] : open_pack({key, value})) {
        if (!loose_.contains(name)) count(name, packed);
      }
      return;
    }
    if (keys::pack_of(key) != pack_) loose_.clear();
    pack_ = keys::pack_of(key);
    loose_.insert(key);
    count(key, value);
  }

  const BackupContents& contents() const { return contents_; }
  Date latest() const { return latest_; }  // of any place or bookmark

 private:
  void count(const std::string& key, const std::string& value) {
    if (key.starts_with(keys::kViewings)) {
      ViewingRecord record = decode_at(key, value, decode_viewing);
      const auto until =
          forgotten_.empty() ? forgotten_.end() : forgotten_.find(keys::subscriber_in(key));
      if (until != forgotten_.end()) record.forget(until->second);
      contents_.positions += record.places.empty() ? 0 : 1;
      contents_.bookmarks += record.bookmarks.size();
      latest_ = std::max(latest_, record.last_used());
    } else if (key.starts_with(keys::kRecords)) {
      decode_at(key, value, decode_report);
    } else if (key.starts_with(keys::kAttached)) {
      decode_at(key, value, decode_attachment);
    } else if (key == keys::kBackedUp) {
      decode_at(key, value, decode_date);
    } else if (is_of_the_catalog(key)) {
      for (const auto& [id, title] : CatalogState::of_copy({{key, value}}).titles()) {
        titles_.insert(id);
      }
      contents_.titles = titles_.size();
    }
  }

  std::map<SubscriberId, Date> forgotten_;  // what they had saved by then is not counted
  BackupContents contents_;
  std::set<TitleId> titles_;  // in the midst of an upgrade, each is there in both forms
  Date latest_;
  std::string pack_;  // that the last loose keys belong to
  std::set<std::string> loose_;
};

Tally tally_of(const fs::path& file, std::map<SubscriberId, Date> forgotten = {}) {
  read_archive(file, [](const auto&, const auto&) {});  // so that damage is reported as damage
  Tally tally(std::move(forgotten));
  read_archive(file, [&](const auto& key, const auto& value) { tally.add(key, value); });
  return tally;
}

// A large store takes longer to read than old values are kept. Then `revision` moves on to the
// present, which is sound because no record depends on another.
std::vector<Entry> read_as_of(Client& client, const Json& range, std::int64_t& revision) {
  for (;; revision = 0) {
    try {
      std::vector<Entry> entries;
      revision =
          client.scan_range(range, revision, [&](Entry one) { entries.push_back(std::move(one)); });
      return entries;
    } catch (const Compacted&) {
      if (revision == 0) throw;
    }
  }
}

// A late copy of a request must not undo what a viewer has saved since.
Json put_if_absent(const std::string& key, const std::string& value) {
  return when({last_changed(one_key(key), 0)}, {put(key, with_key_mark(value))});
}

// Every write of a restore depends on a key of its own. So none comes after its end, to bring back
// what has been erased, and none goes on into a store that was emptied under it.
class Run {
 public:
  explicit Run(Client& client, std::vector<Json> conditions = {})
      : client_(client),
        mark_(fmt::format("{}{:x}", keys::kRestorers, os::fresh_seed())),
        writes_(client, mark_) {
    client.commit({when(std::move(conditions), {put(mark_, "yes")})});
  }

  Batches& writes() { return writes_; }

  void finish(std::vector<Json> last_writes = {}) {
    // A repeat of the second request finds the mark gone, so it cannot tell of a loss.
    writes_.commit({get(one_key(mark_))});
    last_writes.push_back(erase(one_key(mark_)));
    client_.commit({when({exists(mark_)}, std::move(last_writes))});
  }

 private:
  Client& client_;
  std::string mark_;
  Batches writes_;
};

// The members go on packing, so the store may have begun this one. Its own entries are the newer.
void merge_pack(Client& client, const Entry& pack, Batches& writes) {
  while (true) {
    const Entry stored = client.read(pack.key).value_or(Entry{});
    Entries entries = open_pack(stored);
    const std::size_t had = entries.size();
    entries.merge(open_pack(pack));
    if (entries.size() == had) return;
    writes.commit({when({last_changed(one_key(pack.key), stored.revision)},
                        {put(pack.key, close_pack(pack.key, entries))})});
  }
}

// `catalog` is the backup's.
Restored restore_catalog(Client& client, CatalogState catalog,
                         const std::vector<std::string>& nodes, Batches& writes) {
  Restored restored{.unheard = await_offers(client, nodes)};
  Offers offers = read_offers(client);
  CatalogState newer = std::move(offers.catalog);
  absorb(newer, read_catalog(client));
  restored.changes = merge(catalog, newer);
  raise_catalog_to(client, catalog, writes);
  // An offer that has come since stays, for the next restore.
  for (const std::string& key : offers.keys) writes.add(erase(one_key(key)));
  writes.flush();
  return restored;
}

// By this a store knows the backups that it made without an origin.
std::string note_of_backup(const std::string& digest) {
  return fmt::format("{}{:02x}", keys::kRebuilt, fmt::join(std::as_bytes(std::span(digest)), ""));
}

// Those of subscribers who have since been forgotten do not count, as no restore would keep them.
bool has_places_after(Date date, const fs::path& file, Client& client) {
  std::map<SubscriberId, Date> forgotten;
  client.scan(keys::kOrders, 0, [&](const Entry& entry) {
    if (const std::optional<Date> until = decode_orders(entry.value).forgotten) {
      forgotten[SubscriberId{keys::id_in(entry.key)}] = *until;
    }
  });
  return tally_of(file, std::move(forgotten)).latest() > date;
}

bool has_restored_up_to(Date date, Client& client) {
  const std::optional<Entry> restored = client.read(keys::kBackedUp);
  return restored && decode_date(restored->value) >= date;
}

// With every node off, nothing else shows that the store has lost its data. A damaged file has no
// claim to stay.
void refuse_to_replace_a_newer(const fs::path& file, Client& client) {
  const CatalogState stored = read_catalog(client);
  Entries saved;
  Entries origin;
  bool has_more_than_titles = false;
  std::string digest;
  try {
    digest = read_archive(file, [&](const std::string& key, const std::string& value) {
      if (is_of_the_catalog(key)) {
        saved.emplace(key, value);
      } else if (is_of_the_origin(key)) {
        origin.emplace(key, value);
      } else if (!key.starts_with(keys::kAttached)) {
        has_more_than_titles = true;
      }
    });
  } catch (const Error&) {
    return;
  }
  if (const std::size_t lost = CatalogState::of_copy(saved).lead_over(stored); lost > 0) {
    throw Error(
        "{} has {} titles that the store lacks or has out of date: restore it, or name a new file",
        file.string(), lost);
  }
  const bool is_of_this_store = origin[std::string(keys::kStoreName)] == name_of_store(client) ||
                                client.read(note_of_backup(digest));
  if (!has_more_than_titles || is_of_this_store) return;
  if (client.read(keys::kRebuilt)) {
    throw Error(
        "{} has positions or records that `restore --from-nodes` did not bring back: empty the "
        "store and restore it, or name a new file",
        file.string());
  }
  const std::optional<Entry> restored = client.read(keys::kRestored);
  if (restored && has_places_after(decode_date(restored->value), file, client)) {
    throw Error(
        "{} has later places than the backup that was restored: name a new file or, if they are "
        "wanted, empty the store and restore it",
        file.string());
  }
  const auto made = origin.find(std::string(keys::kBackedUp));
  if (made != origin.end() && !has_restored_up_to(decode_date(made->second), client)) {
    throw Error(
        "{} has places, records or orders of another store, which were never restored into this "
        "one: name a new file or, if they are wanted, empty the store and restore it",
        file.string());
  }
}

// Marks an empty store as taking this backup, unless it is so marked already.
void claim(Client& client, const std::string& digest) {
  const std::vector<Json> empty{
      last_changed(one_key(keys::kRestoring), 0), last_changed(keys_under(keys::kFilms), 0),
      last_changed(keys_under(keys::kOldTitles), 0), last_changed(keys_under(keys::kViewings), 0)};
  client.commit({when(empty, {put(keys::kRestoring, digest)})});
  const std::optional<Entry> mark = client.read(keys::kRestoring);
  if (!mark) throw Error("the store is not empty; a backup is restored only into an empty one");
  if (mark->value != digest) throw Error("the store holds part of another backup; finish that one");
}

}  // namespace

BackupContents back_up(const StoreConfig& config, const fs::path& file) {
  Client client(config, kPatience);
  ArchiveWriter archive(file);
  const std::string name = name_of_store(client);
  require_whole_catalog(client);
  refuse_to_replace_a_newer(file, client);
  const Client::Committed start = client.commit({get(one_key(keys::kRestoring))});
  archive.add(keys::kStoreName, name);
  archive.add(keys::kBackedUp, encode(date_now()));

  Tally tally;
  std::int64_t revision = start.revision;
  const auto add_all = [&](const Json& range) {
    for (const Entry& entry : read_as_of(client, range, revision)) {
      tally.add(entry.key, entry.value);
      archive.add(entry.key, entry.value);
    }
  };
  for (int slice = 0; slice < keys::kSlices; ++slice) add_all(keys_under(keys::slice(slice)));
  for (const Json& range : find_record_ranges(client, config.keep)) add_all(range);
  for (const std::string_view prefix : {keys::kOrders, keys::kOldTitles, keys::kFilms,
                                        keys::kPurged, keys::kZone, keys::kCaptures}) {
    add_all(keys_under(prefix));
  }
  for (int slice = 0; slice < keys::kSlices; ++slice) add_all(keys_under(keys::attached_in(slice)));
  // Again, since the store may have been lost meanwhile.
  require_whole_catalog(client);
  if (name_of_store(client) != name) throw Error("the store was made anew during the backup");
  archive.finish();
  return tally.contents();
}

BackupContents verify_backup(const fs::path& file) { return tally_of(file).contents(); }

// The catalog comes after the places, so that nobody can open a film before their place in it is
// back. The orders to record come after that, since recorders act on them at once, by the catalog.
Restored restore(const StoreConfig& config, const fs::path& file,
                 const std::vector<std::string>& nodes,
                 const std::function<void(const CatalogChanges&)>& last_step,
                 const std::function<std::string(const std::string&)>& amend_order) {
  const Tally tally = tally_of(file);
  Client client(config, kPatience);
  const std::string digest = read_archive(file, [](const auto&, const auto&) {});
  claim(client, digest);
  Run run(client, {has_value(keys::kRestoring, digest)});

  Batches& rest = run.writes();
  Entries catalog;
  Entries captures;
  read_archive(file, [&](const std::string& key, const std::string& value) {
    if (key == keys::kStoreName) return;  // nodes tell a new store by its own
    if (key.starts_with(keys::kOrders)) {
      merge_orders(client, SubscriberId{keys::id_in(key)}, decode_orders(value));
    } else if (keys::is_pack(key)) {
      rest.add(put_if_absent(key, value), [&, pack = Entry{key, value}](const Json& result) {
        if (!held(result)) merge_pack(client, pack, rest);
      });
    } else if (key.starts_with(keys::kCaptures)) {
      captures.emplace(key, value);
    } else if (!is_of_the_catalog(key)) {
      rest.add(put_if_absent(key, value));
    } else {
      catalog.emplace(key, value);
    }
  });
  rest.flush();
  carry_out_forgetting(client, config.keep, Marks::kAll);
  Restored restored =
      restore_catalog(client, CatalogState::of_copy(std::move(catalog)), nodes, rest);
  for (const auto& [key, order] : captures) rest.add(put_if_absent(key, amend_order(order)));
  rest.flush();
  restored.contents = tally.contents();
  if (last_step) last_step(restored.changes);
  // The marks of the runs that were interrupted go too.
  run.finish({erase(one_key(keys::kRestoring)), erase(keys_under(keys::kRebuilt)),
              erase(keys_under(keys::kRestorers)), put(keys::kRestored, encode(tally.latest()))});
  return restored;
}

Restored restore_from_nodes(const StoreConfig& config, const std::vector<std::string>& nodes) {
  Client client(config, kPatience);
  if (client.read(keys::kRestoring)) {
    throw Error("the store holds part of a backup; finish that first");
  }
  Run run(client);
  // First, so that what others change meanwhile is not listed as the restore's doing.
  std::vector<std::string> unheard = await_offers(client, nodes);
  CatalogState stored = read_catalog(client);
  if (stored.films.empty()) run.writes().commit({put(keys::kRebuilt, "begun")});
  Restored restored = restore_catalog(client, std::move(stored), {}, run.writes());
  // Recorders put their orders back at this sign. Any sooner, they would take an edition that is
  // not back yet for erased, and know of no call-off.
  if (client.read(keys::kRebuilt)) run.writes().commit({put(keys::kRebuilt, "yes")});
  run.finish();
  restored.unheard = std::move(unheard);
  restored.contents.titles = restored.changes.added.size();
  return restored;
}

}  // namespace kvod::store
