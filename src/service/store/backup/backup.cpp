#include "service/store/backup/backup.h"

#include "service/store/backup/archive.h"
#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = std::chrono::seconds(15);
constexpr std::size_t kEntriesAtOnce = 400;

void count(std::string_view key, std::string_view value, BackupContents& contents) {
  if (key.starts_with(keys::kViewings)) {
    const ViewingRecord record = decode_viewing(value);
    contents.positions += record.frame ? 1 : 0;
    contents.bookmarks += record.bookmarks.size();
  } else if (key == keys::of(decode_title(value).id)) {
    ++contents.titles;
  } else {
    throw Error("a title lies under another's key");
  }
}

// A large store takes longer to read than old values are kept. Then `revision` moves on to the
// present, which is sound because no record depends on another.
std::vector<Entry> read_as_of(Client& client, std::string_view prefix, std::int64_t& revision) {
  for (;; revision = 0) {
    try {
      std::vector<Entry> entries;
      revision =
          client.scan(prefix, revision, [&](Entry one) { entries.push_back(std::move(one)); });
      return entries;
    } catch (const Compacted&) {
      if (revision == 0) throw;
    }
  }
}

// A late copy of a request must not undo what a viewer has saved since.
Json put_if_absent(const std::string& key, const std::string& value) {
  return when({last_changed(one_key(key), 0)}, {put(key, value)});
}

void add_restoration(const std::string& key, const std::string& value, std::vector<Json>& out) {
  out.push_back(put_if_absent(key, value));
  if (!key.starts_with(keys::kTitles)) return;
  if (const Title title = decode_title(value); !title.retired) {
    out.push_back(put_if_absent(keys::of_name(title.name), encode(title.id)));
  }
}

// Marks an empty store as taking this backup, unless it is so marked already.
void claim(Client& client, const std::string& digest) {
  const std::vector<Json> empty{last_changed(one_key(keys::kRestoring), 0),
                                last_changed(keys_under(keys::kTitles), 0),
                                last_changed(keys_under(keys::kViewings), 0)};
  client.commit({when(empty, {put(keys::kRestoring, digest)})});
  const std::optional<Entry> mark = client.read(keys::kRestoring);
  if (!mark) throw Error("the store is not empty; a backup is restored only into an empty one");
  if (mark->value != digest) throw Error("the store holds part of another backup; finish that one");
}

}  // namespace

BackupContents back_up(const StoreConfig& config, const fs::path& file) {
  Client client(config, kPatience);
  ArchiveWriter archive(file);
  const Client::Committed start = client.commit({get(one_key(keys::kRestoring))});
  if (found(start.results.at(0))) throw Error("the store is being restored; finish that first");

  BackupContents contents;
  std::int64_t revision = start.revision;
  const auto add_all = [&](std::string_view prefix) {
    for (const Entry& entry : read_as_of(client, prefix, revision)) {
      count(entry.key, entry.value, contents);
      archive.add(entry.key, entry.value);
    }
  };
  for (int slice = 0; slice < keys::kSlices; ++slice) add_all(keys::slice(slice));
  // Last, so that during a restore nobody can open a film before their place in it is back.
  add_all(keys::kTitles);
  archive.finish();
  return contents;
}

BackupContents verify_backup(const fs::path& file) {
  read_archive(file, [](const auto&, const auto&) {});  // so that damage is reported as damage
  BackupContents contents;
  read_archive(file, [&](const auto& key, const auto& value) { count(key, value, contents); });
  return contents;
}

BackupContents restore(const StoreConfig& config, const fs::path& file) {
  const BackupContents contents = verify_backup(file);
  Client client(config, kPatience);
  claim(client, read_archive(file, [](const auto&, const auto&) {}));

  std::vector<Json> operations;
  read_archive(file, [&](const std::string& key, const std::string& value) {
    add_restoration(key, value, operations);
    if (operations.size() >= kEntriesAtOnce) client.commit(std::exchange(operations, {}));
  });
  operations.push_back(erase(one_key(keys::kRestoring)));
  client.commit(std::move(operations));
  return contents;
}

}  // namespace kvod::store
