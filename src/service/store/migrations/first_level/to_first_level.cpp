#include "service/store/migrations/first_level/to_first_level.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/level_keys.h"
#include "service/store/etcd/router.h"
#include "service/store/format/keys.h"
#include "service/store/migrations/copies.h"
#include "service/store/migrations/first_level/old_titles.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatienceToMigrate = 15s;
// When the old titles were first read as films. It goes with them.
constexpr std::string_view kUpgradedKey = "directory/upgraded";
constexpr std::string_view kOldNameKeys = "name/";
constexpr std::string_view kUnreadableKeys = "unreadable/";
// 4.0.0 or 5.0.0 has given every value the mark of its key.
constexpr std::string_view kMarkedKey = "marked";

bool has_any_under(Client& client, std::string_view prefix) {
  Json range = keys_under(prefix);
  range.update({{"limit", 1}, {"keys_only", true}});
  return found(client.look_up({get(std::move(range))}).at(0)).has_value();
}

// Sends conditional writes in transactions that are small enough to hold up no save.
class Swaps {
 public:
  explicit Swaps(Client& client) : client_(client) {}

  void add(Json condition, const std::string& key, const std::string& value) {
    constexpr std::size_t kMostAtOnce = 100;
    constexpr std::size_t kMostBytesAtOnce = 64 << 10;
    waiting_.push_back(when({std::move(condition)}, {put(key, value)}));
    bytes_ += value.size();
    if (waiting_.size() == kMostAtOnce || bytes_ >= kMostBytesAtOnce) flush();
  }

  // Returns false if the value is in today's form.
  bool migrate(const Entry& entry) {
    const std::string value = migrate_value(entry.key, entry.value);
    if (value == entry.value || !serves(client_, entry.key)) return false;
    add(has_value(entry.key, entry.value), entry.key, value);
    return true;
  }

  void flush() {
    if (!waiting_.empty()) client_.commit(std::exchange(waiting_, {}));
    bytes_ = 0;
  }

 private:
  Client& client_;
  std::vector<Json> waiting_;
  std::size_t bytes_ = 0;
};

// A swap may lose to a save, or to a member that packs the old value. But nobody makes an old
// value, so the range is done once it has none at one instant.
void migrate_range(Client& client, std::string_view prefix) {
  for (bool has_old = true; std::exchange(has_old, false);) {
    Swaps swaps(client);
    for (const Entry& entry : client.read_all(keys_under(prefix))) has_old |= swaps.migrate(entry);
    swaps.flush();
  }
}

// These values lack only their marks, which any other write gives them too. There may be more of
// them than can be read at one instant.
void mark_range(Client& client, std::string_view prefix) {
  constexpr std::size_t kPageKeys = 100;
  Json page = keys_under(prefix);
  page["limit"] = kPageKeys;
  for (Swaps swaps(client);;) {
    const std::vector<Entry> some =
        entries_in(client.look_up({get(page)}).at(0).at("response_range"));
    for (const Entry& entry : some) swaps.migrate(entry);
    if (some.size() < kPageKeys) return swaps.flush();
    page["key"] = base64(some.back().key + '\0');
  }
}

// Nobody changes the catalog while it has old titles, so every run writes the same bytes. Each
// write depends on the key that goes with those titles, so none comes after the end.
void turn_titles_into_films(Client& client) {
  const Json note =
      when({last_changed(one_key(kUpgradedKey), 0)}, {put(kUpgradedKey, encode(date_now()))});
  const Json unless_gone = when({last_changed(keys_under(keys::kOldTitles), 0)}, {}, {note});
  const std::optional<Entry> noted =
      found(client.commit({unless_gone, get(one_key(kUpgradedKey))}).results.at(1));
  if (!noted) return;

  Entries entries;
  std::set<TitleId> purged;
  std::int64_t revision = client.scan(keys::kPurged, 0, [&](const Entry& entry) {
    purged.insert(TitleId{keys::id_in(entry.key)});
  });
  for (const std::string_view prefix : {keys::kFilms, keys::kOldTitles}) {
    client.scan(prefix, revision,
                [&](Entry entry) { entries[entry.key] = std::move(entry.value); });
  }
  upgrade_titles(entries, TitleSource::kLiveStore, decode_date(noted->value));

  const Json is_unfinished = last_changed(one_key(kUpgradedKey), noted->revision);
  Swaps swaps(client);
  for (const auto& [key, value] : entries) {
    if (key.starts_with(keys::kOldTitles)) {
      spdlog::error("store: {} cannot be read, and is moved under {}", key, kUnreadableKeys);
      swaps.add(is_unfinished, std::string(kUnreadableKeys) + key, value);
      continue;
    }
    Film film = decode_at(key, value, decode_film);
    film.drop_editions(purged);
    if (film.editions.empty()) continue;
    for (const auto& [name, owner] : index_of(film)) swaps.add(is_unfinished, name, owner);
    swaps.add(is_unfinished, key, encode(film));
  }
  swaps.flush();
  client.commit(
      {when({is_unfinished}, {erase(keys_under(keys::kOldTitles)), erase(keys_under(kOldNameKeys)),
                              erase(one_key(kUpgradedKey))})});
  spdlog::info("store: the titles of an earlier release are now films");
}

bool has_an_old_catalog(Client& client) {
  if (has_any_under(client, keys::kOldTitles)) return true;
  bool has_old = false;
  client.scan(keys::kFilms, 0, [&](const Entry& film) {
    has_old = has_old || migrate_value(film.key, film.value) != film.value;
  });
  return has_old;
}

}  // namespace

void migrate_to_first_level(const StoreConfig& config, const std::stop_token& stop) {
  Client first(config.of_group(0), kPatienceToMigrate, stop);
  migrate_range(first, keys::kOffers);
  migrate_range(first, keys::kFilms);
  turn_titles_into_films(first);

  const bool is_marked = first.read(kMarkedKey).has_value();
  const auto migrate_subscribers = [&](Client& group, const Slices& slices) {
    const bool has_viewings = has_any_under(group, keys::kViewings);
    for (int slice = 0; has_viewings && slice < kSlices; ++slice) {
      if (slices[slice]) migrate_range(group, keys::slice(slice));
    }
    if (is_marked) return;
    for (const std::string_view prefix : {keys::kOrders, keys::kRecords}) mark_range(group, prefix);
  };
  Router(config, kPatienceToMigrate, stop).in_every_slice(migrate_subscribers);
  if (is_marked) return;
  mark_range(first, keys::kPurged);
  const bool has_attachments = has_any_under(first, keys::kAttached);
  for (int slice = 0; has_attachments && slice < kSlices; ++slice) {
    migrate_range(first, keys::attached_in(slice));
  }
}

void await_migrated_catalog(Client& first_group) {
  const Time give_up = std::chrono::steady_clock::now() + kPatienceToMigrate;
  while (!has_any_under(first_group, kLevelKeys) && has_an_old_catalog(first_group)) {
    if (std::chrono::steady_clock::now() > give_up) refuse_unmigrated();
    rest({}, 500ms);
  }
}

}  // namespace kvod::store
