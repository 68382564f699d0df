#include "service/store/backup/backup.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/core/program.h"
#include "base/os/entropy.h"
#include "service/store/backup/archive.h"
#include "service/store/backup/batches.h"
#include "service/store/backup/offers.h"
#include "service/store/backup/stored_catalog.h"
#include "service/store/etcd/announced_groups.h"
#include "service/store/etcd/router.h"
#include "service/store/etcd/store_name.h"
#include "service/store/format/keys.h"
#include "service/store/level/store_level.h"
#include "service/store/migrations/copies.h"
#include "service/store/sessions/pack.h"
#include "service/store/sessions/stored_orders.h"
#include "service/store/subscribers/forgetting.h"
#include "service/store/subscribers/record_ranges.h"
#include "service/store/subscribers/whole_groups.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = std::chrono::seconds(15);

// A backup of 5.0.0 or later begins with the name of its store, and its own date. One of several
// groups lists them too. Its levels follow.
bool is_of_the_origin(const std::string& key) {
  return key == keys::kStoreName || key == keys::kBackedUp || key == keys::kGroups ||
         key.starts_with(kLevelKeys);
}

// The catalog is merged with what is newer. Whatever else a backup holds is put back as it is.
bool is_of_the_catalog(const std::string& key) {
  return !key.starts_with(keys::kViewings) && !key.starts_with(keys::kRecords) &&
         !key.starts_with(keys::kOrders) && !key.starts_with(keys::kAttached) &&
         !key.starts_with(keys::kCaptures) && !key.starts_with(keys::kChannels) &&
         !is_of_the_origin(key);
}

// Whichever release wrote it. Returns its digest.
std::string read_backup(const fs::path& file,
                        const std::function<void(const std::string&, const std::string&)>& visit) {
  return read_archive(file, [&](const std::string& key, const std::string& value) {
    visit(key, migrate_value(key, value));
  });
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
  const LevelMarks& levels() const { return levels_; }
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
    } else if (key.starts_with(kLevelKeys)) {
      levels_.push_back(mark_in({key, value}));
      if (levels_.back().level > supported_levels().newest) {
        require_supported(levels_.back(), "the backup");
      }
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
  LevelMarks levels_;
  std::string pack_;  // that the last loose keys belong to
  std::set<std::string> loose_;
};

Tally tally_of(const fs::path& file, std::map<SubscriberId, Date> forgotten = {}) {
  read_archive(file, [](const auto&, const auto&) {});  // so that damage is reported as damage
  Tally tally(std::move(forgotten));
  read_backup(file, [&](const auto& key, const auto& value) { tally.add(key, value); });
  return tally;
}

// Reads each group at one revision. A large store takes longer to read than old values are kept,
// and a slice may come to a group after that revision. Then it moves on to the present, which is
// sound because no record depends on another.
class Instants {
 public:
  std::vector<Entry> read(Client& client, const Json& range) {
    const Deed deed = client.deed().value_or(Deed{});
    auto& [stored_deed, revision] = by_group_[deed.group];
    if (client.deed() && std::exchange(stored_deed, deed.stored) != deed.stored) revision = 0;
    for (;; revision = 0) {
      try {
        std::vector<Entry> entries;
        revision = client.scan_range(range, revision,
                                     [&](Entry one) { entries.push_back(std::move(one)); });
        return entries;
      } catch (const Compacted&) {
        if (revision == 0) throw;
      }
    }
  }

 private:
  std::map<std::uint32_t, std::pair<std::string, std::int64_t>> by_group_;
};

// A late copy of a request must not undo what a viewer has saved since.
Json put_if_absent(const std::string& key, const std::string& value) {
  return when({last_changed(one_key(key), 0)}, {put(key, value)});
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
bool has_places_after(Date date, const fs::path& file, Router& store) {
  std::map<SubscriberId, Date> forgotten;
  for (const Entry& entry : store.read_all(keys_under(keys::kOrders))) {
    if (const std::optional<Date> until = decode_orders(entry.value).forgotten) {
      forgotten[SubscriberId{keys::id_in(entry.key)}] = *until;
    }
  }
  return tally_of(file, std::move(forgotten)).latest() > date;
}

bool has_restored_up_to(Date date, Client& client) {
  const std::optional<Entry> restored = client.read(keys::kBackedUp);
  return restored && decode_date(restored->value) >= date;
}

// With every node off, nothing else shows that the store has lost its data. A damaged file has no
// claim to stay.
void refuse_to_replace_a_newer(const fs::path& file, Client& client, Router& store) {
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
  const auto made = origin.find(std::string(keys::kBackedUp));
  if (has_more_than_titles && made != origin.end() &&
      may_hold_lost_places(client, decode_date(made->second))) {
    throw Error("{} may have places that a group of the store has lost since: name a new file",
                file.string());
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
  if (restored && has_places_after(decode_date(restored->value), file, store)) {
    throw Error(
        "{} has later places than the backup that was restored: name a new file or, if they are "
        "wanted, empty the store and restore it",
        file.string());
  }
  if (made != origin.end() && !has_restored_up_to(decode_date(made->second), client)) {
    throw Error(
        "{} has places, records or orders of another store, which were never restored into this "
        "one: name a new file or, if they are wanted, empty the store and restore it",
        file.string());
  }
}

constexpr std::string_view kNotEmpty =
    "the store is not empty; a backup is restored only into an empty one";

std::vector<Json> is_empty() {
  return {last_changed(one_key(keys::kRestoring), 0), last_changed(keys_under(keys::kFilms), 0),
          last_changed(keys_under(keys::kOldTitles), 0),
          last_changed(keys_under(keys::kViewings), 0), last_changed(one_key(keys::kWhole), 0)};
}

// Whether the group is empty, or holds part of this backup.
bool can_take(Client& client, const std::string& digest) {
  if (const std::optional<Entry> mark = client.read(keys::kRestoring)) {
    if (mark->value != digest) {
      throw Error("the store holds part of another backup; finish that one");
    }
    return true;
  }
  return held(client.commit({when(is_empty(), {})}).results.at(0));
}

// A group that is being filled from a backup.
struct Filling {
  // Marks the group as taking this backup, unless it is so marked already.
  Filling(Client claimed, const std::string& digest) : client(std::move(claimed)) {
    client.commit({when(is_empty(), {put(keys::kRestoring, digest)})});
    if (!client.read(keys::kRestoring) || !can_take(client, digest)) throw Error("{}", kNotEmpty);
    run.emplace(client, std::vector<Json>{has_value(keys::kRestoring, digest)});
  }

  // The marks of the runs that were interrupted go too.
  void finish(std::vector<Json> last_writes = {}) {
    last_writes.insert(last_writes.end(),
                       {erase(one_key(keys::kRestoring)), erase(keys_under(keys::kRestorers)),
                        erase(one_key(keys::kPacksIssued))});
    run->finish(std::move(last_writes));
  }

  Client client;
  std::optional<Run> run;
};

// The groups that a restore fills. Each is written under its deed, so a move of subscribers stops
// the restore, which can be run again.
class Destination {
 public:
  Destination(const StoreConfig& config, Router& store, const std::string& digest,
              const LevelMarks& levels) {
    std::map<std::uint32_t, Client> clients;
    clients.try_emplace(0, config, kPatience);
    store.in_every_slice([&](Client& routed, const Slices& slices) {
      const std::uint32_t group = routed.deed()->group;
      clients.try_emplace(group, config.of_group(group), kPatience)
          .first->second.hold(routed.deed());
      for (int slice = 0; slice < kSlices; ++slice) {
        if (slices[slice]) owners_[slice] = group;
      }
    });
    // All are judged before any is marked, so that a refusal leaves nothing behind.
    for (auto next = clients.begin(); next != clients.end();) {
      auto& [group, client] = *next;
      if (can_take(client, digest)) {
        ++next;
        continue;
      }
      if (group != 0 && !client.read(keys::kWhole)) throw Error("{}", kNotEmpty);
      kept.push_back(fmt::format("group {}", group));
      next = clients.erase(next);
    }
    if (clients.empty()) throw Error("{}", kNotEmpty);
    // Only `kvod upgrade finish` asks whether every node is ready for a raise.
    if (!kept.empty() && !levels.empty() &&
        levels.back().level > read_store_levels(config).highest().level) {
      throw Error(
          "the backup is of level {}, above that of the groups that still have their data: restore "
          "one from before that upgrade",
          raw(levels.back().level));
    }
    for (auto& [group, client] : clients) groups.try_emplace(group, std::move(client), digest);
  }

  // Null if the key belongs to a group that is left as it is.
  Filling* group_for(std::string_view key) {
    const std::optional<int> slice = slice_of_key(key);
    const auto group = groups.find(slice ? owners_[*slice] : 0);
    return group == groups.end() ? nullptr : &group->second;
  }

  std::map<std::uint32_t, Filling> groups;
  std::vector<std::string> kept;

 private:
  std::array<std::uint32_t, kSlices> owners_{};
};

// If only group 0 was lost, and the cluster file is from before the split, the others soon say so.
void await_other_groups(const StoreConfig& config) {
  constexpr Duration kTimeToAnnounce = std::chrono::seconds(5);
  Client first(config, kPatience);
  learn_groups(config, first);
  const Time give_up = std::chrono::steady_clock::now() + kTimeToAnnounce;
  while (config.count_groups() == 1 && std::chrono::steady_clock::now() < give_up) {
    rest({}, std::chrono::milliseconds(200));
    learn_groups(config, first);
  }
}

// Before any of its data. Data from before the program's oldest level is converted as it is read.
void admit_levels_of_backup(const StoreConfig& config, const LevelMarks& marks) {
  const Level oldest = supported_levels().oldest;
  if (marks.empty() || marks.front().level < oldest) {
    admit_level(config, {oldest, std::string(program_release())});
  }
  for (const LevelMark& mark : marks) {
    if (mark.level >= oldest) admit_level(config, mark);
  }
}

// The catalog comes after the places, so that nobody can open a film before their place in it is
// back. The orders to record come after that, since recorders act on them at once, by the catalog.
Restored restore_once(const StoreConfig& config, const fs::path& file,
                      const std::vector<std::string>& nodes,
                      const std::function<void(const CatalogChanges&)>& last_step,
                      const std::function<std::string(const std::string&)>& amend_order) {
  const Tally tally = tally_of(file);
  bool was_split = false;
  const std::string digest = read_archive(
      file, [&](const std::string& key, const auto&) { was_split |= key == keys::kGroups; });
  if (was_split) await_other_groups(config);
  Router store(config, kPatience);
  Destination destination(config, store, digest, tally.levels());
  admit_levels_of_backup(config, tally.levels());

  Entries catalog;
  Entries captures;
  Date backed_up;
  read_backup(file, [&](const std::string& key, const std::string& value) {
    if (key == keys::kBackedUp) backed_up = decode_date(value);
    Filling* const group = destination.group_for(key);
    if (group == nullptr || key == keys::kGroups || key.starts_with(kLevelKeys)) return;
    if (key == keys::kStoreName) return;  // nodes tell a new store by its own
    Batches& writes = group->run->writes();
    if (key.starts_with(keys::kOrders)) {
      merge_orders(group->client, SubscriberId{keys::id_in(key)}, decode_orders(value));
    } else if (keys::is_pack(key)) {
      writes.add(put_if_absent(key, value), [group, pack = Entry{key, value}](const Json& result) {
        if (!held(result)) merge_pack(group->client, pack, group->run->writes());
      });
    } else if (key.starts_with(keys::kCaptures)) {
      captures.emplace(key, value);
    } else if (!is_of_the_catalog(key)) {
      writes.add(put_if_absent(key, value));
    } else {
      catalog.emplace(key, value);
    }
  });
  for (auto& [number, group] : destination.groups) {
    group.run->writes().flush();
    carry_out_forgetting(group.client, config.keep, Marks::kAll);
  }
  erase_the_buried(store, config.keep);
  Client first(config, kPatience);
  for (auto& [number, group] : destination.groups) {
    if (number == 0) continue;
    group.run->writes().commit({get(one_key(keys::kRestoring))});  // it has not been emptied since
    accept_as_whole(first, group.client, number, backed_up);
    group.finish();
  }

  Restored restored;
  if (Filling* const group = destination.group_for(keys::kDirectory)) {
    group->client.hold(std::nullopt);  // the rest is no subscriber's
    Batches& writes = group->run->writes();
    restored =
        restore_catalog(group->client, CatalogState::of_copy(std::move(catalog)), nodes, writes);
    for (const auto& [key, order] : captures) writes.add(put_if_absent(key, amend_order(order)));
    writes.flush();
    if (last_step) last_step(restored.changes);
    group->finish(
        {erase(keys_under(keys::kRebuilt)), put(keys::kRestored, encode(tally.latest()))});
  }
  restored.contents = tally.contents();
  restored.kept = std::move(destination.kept);
  return restored;
}

}  // namespace

BackupContents back_up(const StoreConfig& config, const fs::path& file) {
  Client client(config, kPatience);
  Router store(config, kPatience);
  ArchiveWriter archive(file);
  const std::string name = name_of_store(client);
  require_whole_catalog(client);
  require_whole_groups(config, client);
  refuse_to_replace_a_newer(file, client, store);
  archive.add(keys::kStoreName, name);
  archive.add(keys::kBackedUp, encode(date_now()));
  if (const auto groups = client.read(keys::kGroups)) archive.add(groups->key, groups->value);
  const std::vector<Entry> levels = client.read_all(keys_under(kLevelKeys));
  for (const Entry& level : levels) archive.add(level.key, level.value);

  Tally tally;
  Instants instants;
  const auto reader_of = [&](Json range) {
    return [&instants, range = std::move(range)](Client& group) {
      return instants.read(group, range);
    };
  };
  const auto add = [&](const std::vector<Entry>& entries) {
    for (const Entry& entry : entries) {
      // The store may be in the midst of a migration.
      tally.add(entry.key, migrate_value(entry.key, entry.value));
      archive.add(entry.key, entry.value);
    }
  };
  for (int slice = 0; slice < kSlices; ++slice) {
    add(store.in_slice(slice, reader_of(keys_under(keys::slice(slice)))));
  }
  for (const Json& range : find_record_ranges(store, config.keep)) {
    add(store.gather(reader_of(range)));
  }
  add(store.gather(reader_of(keys_under(keys::kOrders))));
  for (const std::string_view prefix :
       {keys::kFilms, keys::kPurged, keys::kZone, keys::kCaptures, keys::kChannels}) {
    add(instants.read(client, keys_under(prefix)));
  }
  for (int slice = 0; slice < kSlices; ++slice) {
    add(instants.read(client, keys_under(keys::attached_in(slice))));
  }
  // Again, since the store may have been lost meanwhile.
  require_whole_catalog(client);
  require_whole_groups(config, client);
  if (name_of_store(client) != name) throw Error("the store was made anew during the backup");
  if (known_level() > (levels.empty() ? supported_levels().oldest : mark_in(levels.back()).level)) {
    throw Error("the cluster's level was raised during the backup");
  }
  archive.finish();
  return tally.contents();
}

BackupContents verify_backup(const fs::path& file) { return tally_of(file).contents(); }

// Groups that have just been emptied may still be dealing the subscribers among themselves.
Restored restore(const StoreConfig& config, const fs::path& file,
                 const std::vector<std::string>& nodes,
                 const std::function<void(const CatalogChanges&)>& last_step,
                 const std::function<std::string(const std::string&)>& amend_order) {
  constexpr int kMostTries = 5;
  for (int tries = 1;; ++tries) {
    try {
      return restore_once(config, file, nodes, last_step, amend_order);
    } catch (const Moved&) {
      if (tries == kMostTries) throw;
      rest({}, std::chrono::seconds(1));
    }
  }
}

Restored restore_from_nodes(const StoreConfig& config, const std::vector<std::string>& nodes) {
  Client client(config, kPatience);
  constexpr std::string_view kHalfRestored = "the store holds part of a backup; finish that first";
  if (client.read(keys::kRestoring)) throw Error("{}", kHalfRestored);
  learn_groups(config, client);
  for (std::uint32_t number = 1; number < config.count_groups(); ++number) {
    Client group(config.of_group(number), kPatience);
    if (group.read(keys::kRestoring)) throw Error("{}", kHalfRestored);
    if (has_lost_data(client, group, number)) accept_as_whole(client, group, number, {});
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
