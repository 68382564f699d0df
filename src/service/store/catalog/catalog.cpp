#include "service/store/catalog/catalog.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/core/unicode.h"
#include "service/store/backup/batches.h"
#include "service/store/backup/offers.h"
#include "service/store/catalog/directory_entries.h"
#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/format/versions.h"
#include "service/store/session_report.h"

namespace kvod::store {
namespace {

constexpr std::size_t kMostOtherNames = 16;
constexpr std::size_t kMostLabels = 32;
constexpr std::size_t kMostSummaryBytes = 4096;  // ADI's medium one has 1,024 characters

void check_text(std::string_view what, const std::string& text,
                std::size_t most = Catalog::kMaxNameBytes) {
  if (text.empty() || text.size() > most) {
    throw Error("{} must have 1 to {} bytes, not {}", what, most, text.size());
  }
  if (std::ranges::any_of(text, [](unsigned char c) { return c < ' ' || c == 0x7F; })) {
    throw Error("{} may not hold control characters", what);
  }
  try {
    std::ignore = Json(text).dump();
  } catch (const Json::type_error&) {
    throw Error("{} must be UTF-8", what);
  }
}

void check(std::span<const Title> titles) {
  std::set<std::string_view> names;
  for (const Title& title : titles) {
    Catalog::check_name(title.name);
    decode_title(encode(title));  // throws for what no daemon could read back
    ensure(!title.retired, "a title is not retired when it is published");
    if (!names.insert(title.name).second) throw Error("two titles are named '{}'", title.name);
  }
}

// A title's value never comes back, so a late copy of a request finds this false.
Json is_still(const Entry& stored) { return has_value(stored.key, stored.value); }

Title as_retired(const Title& before, bool withdrawn) {
  Title title = before;
  title.retired = true;
  title.withdrawn = withdrawn;
  raise_version(before, title);
  return title;
}

Json put_poster(TitleId id, std::string_view jpeg) {
  const std::string key = keys::poster(id);
  return jpeg.empty() ? erase(one_key(key)) : put(key, encode_attachment(jpeg));
}

void inherit(const Title& old, Title& title) {
  const Provenance own = std::exchange(title.provenance, old.provenance);
  title.provenance.ingest_revision = own.ingest_revision;
  title.provenance.path = own.path;
  add_other_name(title, std::exchange(title.name, old.name));
  title.copies = old.copies;
  title.first_id = old.viewings_id();
  title.labels = old.labels;
  title.about = old.about;
  title.window = old.window;
  title.version = old.version;
  title.part_versions = old.part_versions;
}

// Lists the title under a name that has this value now: none, for a name that is free.
Json publication(const Title& title, std::string_view named_now, std::vector<Json> besides) {
  const std::string name = keys::of_name(title.name);
  const std::string key = keys::of(title.id);
  const Json purged = one_key(keys::purged(title.id));
  besides.insert(besides.end(), {put(name, encode(title.id)), put(key, encode(title)),
                                 erase(one_key(keys::arriving(title.id)))});
  return when({has_value(name, named_now), last_changed(one_key(key), 0), last_changed(purged, 0)},
              std::move(besides), {get(one_key(key))});
}

Json mark_purged(TitleId id) { return put(keys::purged(id), encode(id)); }
Json detach_all(TitleId id) { return erase(keys_under(keys::attached_to(id))); }

void write_attachment(Client& client, TitleId id, const std::string& key,
                      std::string_view content) {
  ensure(content.size() <= kMostAttachmentBytes, "ingest leaves out what the store cannot take");
  if (content.empty()) return;
  client.commit({when({exists(keys::arriving(id)), last_changed(one_key(keys::purged(id)), 0)},
                      {put(key, encode_attachment(content))})});
}

std::optional<std::string> read_attachment(Client& client, const std::string& key) {
  const std::optional<Entry> stored = client.read(key);
  return stored ? std::optional(decode_attachment(stored->value)) : std::nullopt;
}

void check_published(const Title& title, const Json& result) {
  if (held(result)) return;
  const std::optional<Entry> same_id = found(inner_results(result).at(0));
  if (!same_id) throw Error("the catalog already has a title named '{}'", title.name);
  if (same_id->value == encode(title)) return;
  const Title other = decode_title(same_id->value);
  throw Error("the catalog already has this film, {} '{}'",
              other.retired ? "retired and not yet purged, as" : "as", other.name);
}

// The prefix that all canonically equivalent spellings of a name share. In ASCII only K, ; and `
// have equivalents: the Kelvin sign, the Greek question mark and the Greek varia.
std::string_view sure_start(std::string_view name) {
  const auto varies = [](unsigned char c) { return c >= 0x80 || c == 'K' || c == ';' || c == '`'; };
  return {name.begin(), std::ranges::find_if(name, varies)};
}

// Ingest now stores names in their canonical form, but an older catalog may have any.
std::optional<Entry> find_name(Client& client, std::string_view name) {
  std::optional<Entry> named = client.read(keys::of_name(name));
  if (named) return named;
  const std::string wanted = canonical(name);
  client.scan(keys::of_name(sure_start(wanted)), 0, [&](const Entry& entry) {
    if (canonical(entry.key.substr(keys::kNames.size())) == wanted) named = entry;
  });
  return named;
}

// The entries of a name and of its title, as of one instant.
std::optional<std::pair<Entry, Entry>> find_entries(Client& client, std::string_view name) {
  while (const std::optional<Entry> named = find_name(client, name)) {
    const std::string key = keys::of(decode_name(named->value));
    const Json results = client.commit({get(one_key(named->key)), get(one_key(key))}).results;
    if (found(results.at(0)).value_or(Entry{}).revision != named->revision) continue;
    const std::optional<Entry> stored = found(results.at(1));
    return stored ? std::optional(std::pair(*named, *stored)) : std::nullopt;
  }
  return std::nullopt;
}

std::pair<Entry, Entry> look_up(Client& client, std::string_view name) {
  const auto entries = find_entries(client, name);
  if (!entries) throw Error("the catalog has no title named '{}'", name);
  return *entries;
}

Entry read_listed(Client& client, TitleId id) {
  const std::optional<Entry> stored = client.read(keys::of(id));
  if (!stored) throw Error("the title has been purged");
  return *stored;
}

void require_free(Client& client, const Title& title) {
  const std::optional<Entry> rival = find_name(client, title.name);
  if (rival && decode_name(rival->value) != title.id) {
    throw Error("the catalog already has a title named '{}'", title.name);
  }
}

// Makes a stored title into `title`, under a name that is free.
void list_as(Client& client, const Entry& stored, Title& title, std::vector<Json> conditions,
             std::vector<Json> besides) {
  require_free(client, title);
  raise_version(decode_title(stored.value), title);
  const std::string name = keys::of_name(title.name);
  conditions.insert(conditions.end(), {has_value(name, ""), is_still(stored)});
  besides.insert(besides.end(), {put(name, encode(title.id)), put(stored.key, encode(title))});
  const Json attempt = when(std::move(conditions), std::move(besides));
  if (held(client.commit({attempt}).results.at(0))) return;
  // The conditions fail for a repeat of this request too.
  const std::optional<Entry> named = client.read(name);
  if (!named || decode_name(named->value) != title.id) {
    throw Error("the catalog was changed meanwhile; try again");
  }
}

Directory read_directory(Client& client, std::string_view prefix) {
  Directory directory;
  client.scan(prefix, 0, [&](const Entry& entry) { apply(entry, directory); });
  return directory;
}

}  // namespace

Catalog::Catalog(const StoreConfig& config, Duration patience)
    : client_(std::make_unique<Client>(config, patience)) {}

Catalog::~Catalog() = default;

void Catalog::check_name(const std::string& name) { check_text("a title's name", name); }

void Catalog::check_about(const About& about) {
  if (!about.series.empty()) check_text("a series' name", about.series);
  if (!about.rating.empty()) check_text("a rating", about.rating);
  if (!about.summary.empty()) check_text("a summary", about.summary, kMostSummaryBytes);
}

std::vector<std::string> Catalog::tidy_labels(const std::vector<std::string>& labels) {
  std::set<std::string> tidy;
  for (const std::string& label : labels) {
    check_text("a label", *tidy.insert(canonical(label)).first);
  }
  if (tidy.size() > kMostLabels) throw Error("a title may have at most {} labels", kMostLabels);
  return {tidy.begin(), tidy.end()};
}

std::uint64_t Catalog::checksum_of_poster(std::string_view jpeg) {
  return jpeg.empty() ? 0 : XXH3_64bits(jpeg.data(), jpeg.size()) | 1;
}

void Catalog::publish(std::span<const Title> titles) {
  check(titles);
  Batches batches(*client_);
  for (const Title& title : titles) {
    batches.add(publication(title, "", {}), encode(title).size(),
                [&title](const Json& result) { check_published(title, result); });
  }
  batches.flush();
}

void Catalog::require_whole(const std::vector<std::string>& nodes) {
  if (!nodes.empty()) await_offers(*client_, nodes);
  require_a_node_heard(*client_);
  require_whole_catalog(*client_);
}

std::optional<std::chrono::system_clock::time_point> Catalog::last_restore() {
  std::int64_t milliseconds = 0;
  if (!absl::SimpleAtoi(client_->read(keys::kUnheard).value_or(Entry{}).value, &milliseconds)) {
    return std::nullopt;
  }
  return Date(std::chrono::milliseconds(milliseconds));
}

Title Catalog::introduce(const Title& title, std::optional<TitleId> old, const Change& describe,
                         std::string_view poster) {
  while (true) {
    if (const std::optional<Title> listed = find(title.id)) return *listed;
    require_whole();
    if (!client_->read(keys::arriving(title.id)) || client_->read(keys::purged(title.id))) {
      if (find(title.id)) continue;  // by a late copy of our own request
      throw Error("another ingest has taken over, or the store was lost meanwhile; try again");
    }
    Title next = title;
    Title before = title;
    std::vector conditions{exists(keys::arriving(title.id))};
    std::vector<Json> besides;
    std::string named_now;
    std::string jpeg(poster);
    if (old) {
      const std::optional<Entry> stored = client_->read(keys::of(*old));
      if (!stored || decode_title(stored->value).retired) {
        if (find(title.id)) continue;
        throw Error("'{}' was retired or replaced meanwhile", title.name);
      }
      before = as_retired(decode_title(stored->value), false);
      inherit(before, next);
      named_now = client_->read(keys::of_name(next.name)).value_or(Entry{}).value;
      conditions.push_back(is_still(*stored));
      besides.push_back(put(stored->key, encode(before)));
    } else {
      require_free(*client_, next);
    }
    if (describe) describe(next);
    restate(next, Title::Part::kRetired);
    raise_version(before, next);
    check({&next, 1});
    if (checksum_of_poster(jpeg) != next.about.poster) {
      jpeg = old && next.about.poster != 0 ? this->poster(*old).value_or("") : "";
    }
    besides.push_back(put_poster(next.id, jpeg));
    client_->commit(
        {when(std::move(conditions), {publication(next, named_now, std::move(besides))})});
  }
}

void Catalog::announce(const Title& title) {
  client_->commit({put(keys::arriving(title.id), encode(title))});
}

// A store that has lost the announcement may have lost the listing too.
void Catalog::abandon(TitleId id) {
  client_->commit({when({exists(keys::arriving(id)), last_changed(one_key(keys::of(id)), 0)},
                        {mark_purged(id), detach_all(id)}),
                   erase(one_key(keys::arriving(id)))});
}

void Catalog::abandon_rivals_of(const Title& title) {
  client_->scan(keys::kArriving, 0, [&](const Entry& entry) {
    const Title rival = decode_title(entry.value);
    if (canonical(rival.name) == canonical(title.name)) abandon(rival.id);
  });
}

std::optional<Title> Catalog::find(std::string_view name) {
  const auto entries = find_entries(*client_, name);
  return entries ? std::optional(decode_title(entries->second.value)) : std::nullopt;
}

std::optional<Title> Catalog::find(TitleId id) {
  const std::optional<Entry> stored = client_->read(keys::of(id));
  return stored ? std::optional(decode_title(stored->value)) : std::nullopt;
}

std::vector<Title> Catalog::with_upper_half(std::uint32_t half) {
  std::vector<Title> titles;
  // An id in a key has no leading zeros.
  client_->scan(half == 0 ? std::string(keys::kTitles) : keys::of(TitleId{half}), 0,
                [&](const Entry& entry) {
                  if (keys::id_in(entry.key) >> 32 == half) {
                    titles.push_back(decode_title(entry.value));
                  }
                });
  return titles;
}

std::map<ServerId, DiskRecord> Catalog::read_disks() { return read_disk_records(*client_); }

Directory Catalog::read() { return read_directory(*client_, keys::kDirectory); }
Directory Catalog::read_servers() { return read_directory(*client_, keys::kServers); }

std::optional<std::string> Catalog::poster(TitleId id) {
  return read_attachment(*client_, keys::poster(id));
}

std::optional<std::string> Catalog::subtitles(TitleId id, std::size_t track) {
  return read_attachment(*client_, keys::subtitles(id, track));
}

void Catalog::attach(TitleId id, const Attachments& attachments) {
  for (std::size_t track = 0; track < attachments.subtitles.size(); ++track) {
    write_attachment(*client_, id, keys::subtitles(id, track), attachments.subtitles[track]);
  }
  write_attachment(*client_, id, keys::master_stamp(id), attachments.master_stamp);
}

std::vector<std::string> Catalog::master_stamps(std::span<const Title> titles) {
  std::vector<std::string> stamps;
  Batches batches(*client_);
  for (const Title& title : titles) {
    batches.add(get(one_key(keys::master_stamp(title.id))), 0, [&](const Json& result) {
      const std::optional<Entry> stored = found(result);
      stamps.push_back(stored ? decode_attachment(stored->value) : "");
    });
  }
  batches.flush();
  return stamps;
}

Title Catalog::amend(std::string_view name, const Change& change, std::string_view poster) {
  return amend_entry([&] { return look_up(*client_, name).second; }, change, poster);
}

Title Catalog::amend(TitleId id, const Change& change, std::string_view poster) {
  return amend_entry([&] { return read_listed(*client_, id); }, change, poster);
}

// Every node hears of each write to the catalog, so what has not changed is not written.
Title Catalog::amend_entry(const std::function<Entry()>& read, const Change& change,
                           std::string_view poster) {
  require_whole();
  while (true) {
    const Entry stored = read();
    const Title before = decode_title(stored.value);
    Title title = before;
    change(title);
    std::vector<Json> writes;
    if (title != before) {
      raise_version(before, title);
      writes.push_back(put(stored.key, encode(title)));
    }
    const std::string_view jpeg = title.about.poster == 0 ? "" : poster;
    if (title.about.poster == checksum_of_poster(jpeg) &&
        this->poster(title.id).value_or("") != jpeg) {
      writes.push_back(put_poster(title.id, jpeg));
    }
    const Json attempt = when({is_still(stored)}, std::move(writes));
    if (held(client_->commit({attempt}).results.at(0))) return title;
  }
}

Title Catalog::retire(std::string_view name) {
  require_whole();
  while (true) {
    const auto [named, stored] = look_up(*client_, name);
    Title title = as_retired(decode_title(stored.value), true);
    const Json attempt = when({last_changed(one_key(named.key), named.revision), is_still(stored)},
                              {erase(one_key(named.key)), put(stored.key, encode(title))});
    if (held(client_->commit({attempt}).results.at(0))) return title;
    // The conditions fail for a repeat of this request too. A replace also retires the title, but
    // leaves the film on view.
    const std::optional<Title> after = find(title.id);
    const std::optional<Title> successor = find(name);
    const bool replaced = successor && successor->viewings_id() == title.viewings_id();
    if (!replaced && (!after || after->retired)) return title;
  }
}

Title Catalog::rename(std::string_view name, const std::string& new_name) {
  check_name(canonical(new_name));
  require_whole();
  const auto [named, stored] = look_up(*client_, name);
  Title title = decode_title(stored.value);
  if (title.name == canonical(new_name)) return title;
  add_other_name(title, std::exchange(title.name, canonical(new_name)));
  list_as(*client_, stored, title, {last_changed(one_key(named.key), named.revision)},
          {erase(one_key(named.key))});
  return title;
}

Title Catalog::unretire(TitleId id, const Directory& directory) {
  require_whole();
  const Entry stored = read_listed(*client_, id);
  Title title = decode_title(stored.value);
  std::vector<Json> others_stay_retired;
  std::vector<Json> besides;
  for (const auto& [other_id, other] : directory.titles()) {
    if (other.viewings_id() != title.viewings_id()) continue;
    const std::optional<Entry> now = client_->read(keys::of(other_id));
    if (!now) continue;
    if (!other.retired || !decode_title(now->value).retired) {
      throw Error("'{}' is on view in its place: retire that first", other.name);
    }
    const std::uint64_t own_poster = title.about.poster;
    succeed(title, decode_title(now->value));
    if (title.about.poster != own_poster) {
      besides.assign(1, put_poster(id, poster(other_id).value_or("")));
    }
    others_stay_retired.push_back(last_changed(one_key(now->key), now->revision));
  }
  title.retired = title.withdrawn = false;
  restate(title, Title::Part::kWithdrawn);
  list_as(*client_, stored, title, std::move(others_stay_retired), std::move(besides));
  return title;
}

void Catalog::purge(TitleId id) {
  require_whole();
  while (const std::optional<Entry> stored = client_->read(keys::of(id))) {
    const Title title = decode_title(stored->value);
    if (!title.retired) throw Error("'{}' is on view: retire it first", title.name);
    client_->commit({when({is_still(*stored)},
                          {erase(one_key(stored->key)), mark_purged(id), detach_all(id)})});
  }
}

// The first is the one that a library has it under, so the limit takes the second.
void add_other_name(Title& title, const std::string& name) {
  std::vector<std::string>& names = title.provenance.other_names;
  const std::string other = canonical(name);
  if (other == canonical(title.name) || std::ranges::count(names, other) > 0) return;
  if (names.size() == kMostOtherNames) names.erase(names.begin() + 1);
  names.push_back(other);
}

}  // namespace kvod::store
