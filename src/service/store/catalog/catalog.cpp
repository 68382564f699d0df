#include "service/store/catalog/catalog.h"

#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/core/unicode.h"
#include "service/store/backup/batches.h"
#include "service/store/backup/offers.h"
#include "service/store/catalog/directory_entries.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/format/film_values.h"
#include "service/store/format/keys.h"
#include "service/store/migrations/first_level/to_first_level.h"

namespace kvod::store {
namespace {

constexpr std::size_t kMostIdBytes = 255;  // room for a name, and for what distinct_id() adds
constexpr Duration kTimeToLearnDate = std::chrono::seconds(3);
constexpr std::size_t kMostLabels = 32;
constexpr std::size_t kMostSummaryBytes = 4096;  // ADI's medium one has 1,024 characters

Json put_poster(TitleId id, std::string_view jpeg) {
  const std::string key = keys::poster(id);
  return jpeg.empty() ? erase(one_key(key)) : put(key, encode_attachment(jpeg));
}

Json mark_purged(TitleId id) { return put(keys::purged(id), encode(id)); }
Json detach_all(TitleId id) { return erase(keys_under(keys::attached_to(id))); }

Json is_absent(const std::string& key) { return last_changed(one_key(key), 0); }

// `mark` is a key that shows the asset to be wanted.
void write_attachment(Client& client, TitleId id, const std::string& mark, const std::string& key,
                      std::string_view content) {
  ensure(content.size() <= kMostAttachmentBytes, "ingest leaves out what the store cannot take");
  if (content.empty()) return;
  client.commit(
      {when({exists(mark), is_absent(keys::purged(id))}, {put(key, encode_attachment(content))})});
}

std::optional<std::string> read_attachment(Client& client, std::string_view key) {
  const std::optional<Entry> stored = client.read(key);
  return stored ? std::optional(decode_attachment(stored->value)) : std::nullopt;
}

std::optional<Film> read_film(Client& client, FilmKey key) {
  const std::optional<Entry> stored = client.read(keys::film(key));
  return stored ? std::optional(decode_film(stored->value)) : std::nullopt;
}

Directory read_directory(Client& client, std::string_view prefix) {
  Entries entries;
  client.scan(prefix, 0, [&](Entry entry) { entries[entry.key] = std::move(entry.value); });
  Directory directory;
  for (const auto& [key, value] : entries) apply({key, value}, directory);
  return directory;
}

// Ingest stores names in their canonical form, but an older catalog may have any.
bool is_on_view_as(const Film& film, std::string_view name) {
  return film.is_on_view() && canonical(film.name.value) == canonical(name);
}

void require_no_rival(Catalog& catalog, const Film& before, const Film& film) {
  const std::string& name = film.name.value;
  const std::string& id = film.identity.value.id;
  const bool takes_a_name =
      film.is_on_view() && !(before.is_on_view() && before.name.value == name);
  if (!takes_a_name && before.has_id(id)) return;
  for (const Film& other : catalog.find_films({canonical(name), id})) {
    if (other.key == film.key) continue;
    if (takes_a_name && is_on_view_as(other, name)) {
      throw Error("the catalog already has a title named '{}'", name);
    }
    if (other.has_id(id)) throw Error("'{}' already has the id '{}'", other.name.value, id);
  }
}

// New editions are refused long before the store's limit, and new sidecars next, so that the film
// can always be changed, retired and purged.
void require_room(const Film& before, const Film& film) {
  std::size_t most = kMaxValueBytes;
  if (film.seen.size() > before.seen.size()) most = 2 * Catalog::kMostHistoryBytes;
  if (film.editions.size() > before.editions.size()) most = Catalog::kMostHistoryBytes;
  if (encode(film).size() <= most) return;
  throw Error(
      "'{}' has the longest history that a film may have: purge its replaced editions, or retire "
      "and purge the film and ingest it anew",
      film.name.value);
}

// A film's whole index may be too large to go in one transaction, so a film that is about to be
// erased first forgets its history in steps. Returns false once the rest fits.
bool shed_history(Film& film) {
  constexpr std::size_t kAtOnce = kMaxOperations / 8;  // an alias has two keys, and the others one
  const auto shed = [](auto& all) {
    if (all.size() <= kAtOnce) return false;
    all.erase(all.begin(), std::next(all.begin(), kAtOnce));
    return true;
  };
  if (Identity identity = film.identity.value; shed(identity.aliases)) {
    film.identity.set(identity);
    return true;
  }
  if (!shed(film.masters)) return shed(film.delivered_as);
  film.masters.insert(film.latest().master);
  return true;
}

}  // namespace

// One change of one film, with whatever else must happen in the same step.
struct Catalog::Transaction {
  Film before;
  Film film;
  std::vector<Json> conditions;
  std::vector<Json> writes;
};

Catalog::Catalog(const StoreConfig& config, Duration patience)
    : config_(config), client_(std::make_unique<Client>(config, patience)) {}

Catalog::~Catalog() = default;

void Catalog::check_text(std::string_view what, const std::string& text, std::size_t most) {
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

void Catalog::check_name(const std::string& name) { check_text("a title's name", name); }

void Catalog::check_id(const std::string& id) { check_text("a film's id", id, kMostIdBytes); }

void Catalog::check_about(const About& about) {
  if (!about.series.empty()) check_text("a series' name", about.series);
  if (!about.rating.empty()) check_text("a rating", about.rating);
  if (!about.summary.empty()) check_text("a summary", about.summary, kMostSummaryBytes);
}

std::vector<std::string> Catalog::tidy_labels(const std::vector<std::string>& labels) {
  std::set<std::string> tidy;
  for (const std::string& label : labels) {
    check_text("a label", *tidy.insert(canonical(label)).first);
    if (label.starts_with("film:")) {
      throw Error("the label '{}' begins with film:, by which tokens name a single film", label);
    }
  }
  if (tidy.size() > kMostLabels) throw Error("a title may have at most {} labels", kMostLabels);
  return {tidy.begin(), tidy.end()};
}

std::uint64_t Catalog::checksum_of_poster(std::string_view jpeg) {
  return jpeg.empty() ? 0 : XXH3_64bits(jpeg.data(), jpeg.size()) | 1;
}

void Catalog::publish(std::span<const Title> titles, std::string_view required_key) {
  Batches batches(*client_);
  for (const Title& title : titles) {
    check_name(title.name);
    const Film film = decode_film(encode(Film::of(title)));  // throws for what nobody could play
    Entries entries = index_of(film);
    entries.emplace(keys::film(film.key), encode(film));
    std::vector conditions(1, is_absent(keys::purged(title.id)));
    if (!required_key.empty()) conditions.push_back(exists(required_key));
    std::vector<Json> puts;
    for (const auto& [key, value] : entries) {
      conditions.push_back(is_absent(key));
      puts.push_back(put(key, value));
    }
    batches.add(when(conditions, puts), [this, film](const Json& result) {
      if (held(result) || read_film(*client_, film.key) == film) return;
      require_no_rival(*this, {}, film);
      throw Error("the catalog already has this film, or has purged it");
    });
  }
  batches.flush();
}

void Catalog::require_whole(const std::vector<std::string>& nodes) {
  if (!nodes.empty()) await_offers(*client_, nodes);
  require_a_node_heard(*client_);
  require_whole_catalog(*client_);
}

std::string Catalog::settle_zone(const std::string& own) {
  const std::string key(keys::kZone);
  while (true) {
    const std::optional<std::string> stored = read_attachment(*client_, key);
    if (stored || own.empty()) return stored.value_or("");
    require_whole();
    client_->commit({when({is_absent(key)}, {put(key, encode_attachment(own))})});
  }
}

// A film's value never comes back, so a late copy of a request finds its condition false.
Catalog::Transaction Catalog::begin(FilmKey key) {
  const std::optional<Entry> stored = client_->read(keys::film(key));
  const Film film = stored ? decode_film(stored->value) : Film{.key = key};
  Transaction transaction{.before = film, .film = film};
  transaction.conditions.push_back(has_value(keys::film(key), stored ? stored->value : ""));
  return transaction;
}

// Returns false if somebody else came first. Every node hears of each write to the catalog, so what
// has not changed is not written.
bool Catalog::commit(Transaction& transaction, std::string_view poster) {
  auto& [before, film, conditions, writes] = transaction;
  if (film != before) {
    require_no_rival(*this, before, film);
    const Date now = ask_date(config_, kTimeToLearnDate).value_or(date_now());
    film.date_changes(before, now.time_since_epoch().count());
    require_room(before, film);
    const std::string key = keys::film(film.key);
    writes.push_back(film.editions.empty() ? erase(one_key(key)) : put(key, encode(film)));
    Entries stale = index_of(before);
    for (const auto& [index_key, value] : index_of(film)) {
      if (stale.erase(index_key) > 0) continue;
      conditions.push_back(is_absent(index_key));
      writes.push_back(put(index_key, value));
    }
    for (const auto& [index_key, value] : stale) writes.push_back(erase(one_key(index_key)));
  }
  if (!film.editions.empty()) {
    // The poster lies beside the latest edition, and moves on with that.
    const TitleId latest = film.latest().asset.id;
    const std::uint64_t wanted = film.about.value.poster;
    std::string jpeg(wanted == 0 ? "" : poster);
    if (checksum_of_poster(jpeg) != wanted && !before.editions.empty()) {
      jpeg = this->poster(before.latest().asset.id).value_or("");
    }
    if (checksum_of_poster(jpeg) == wanted && this->poster(latest).value_or("") != jpeg) {
      writes.push_back(put_poster(latest, jpeg));
    }
  }
  return held(client_->commit({when(conditions, writes)}).results.at(0));
}

Film Catalog::introduce(TitleId asset, FilmKey film, const Change& change,
                        std::string_view poster) {
  // The upper half of an asset's id is the lower half of its master's hash.
  const Json twins = keys_under(keys::made_from(raw(asset) >> 32));
  std::vector<Asset> assets{{.id = asset}};  // the change will show its renditions
  while (true) {
    require_whole();
    // Read before the film, since a late copy of our own request may yet list the asset.
    const bool was_awaited = std::ranges::all_of(assets, [this](const Asset& each) {
      return client_->read(keys::arriving(each.id)) && !client_->read(keys::purged(each.id));
    });
    Transaction transaction = begin(film);
    if (transaction.film.editions.contains(asset)) return transaction.film;
    if (!was_awaited) {
      throw Error("another ingest has taken over, or the store was lost meanwhile; try again");
    }
    if (client_->read_all(twins).empty()) transaction.conditions.push_back(last_changed(twins, 0));
    change(transaction.film);
    ensure(transaction.film.editions.contains(asset), "the change lists the asset");
    assets = transaction.film.editions.at(asset).assets();
    for (const Asset& each : assets) {
      transaction.conditions.push_back(exists(keys::arriving(each.id)));
      transaction.conditions.push_back(is_absent(keys::purged(each.id)));
      transaction.writes.push_back(erase(one_key(keys::arriving(each.id))));
    }
    if (commit(transaction, poster)) return transaction.film;
  }
}

void Catalog::announce(TitleId asset, const std::string& film_id) {
  client_->commit({put(keys::arriving(asset), encode(Arrival{asset, film_id}))});
}

// A store that has lost the announcement may have lost the listing too.
void Catalog::abandon(TitleId asset) {
  client_->commit({when({exists(keys::arriving(asset)), is_absent(keys::listed(asset))},
                        {mark_purged(asset), detach_all(asset)}),
                   erase(one_key(keys::arriving(asset)))});
}

void Catalog::abandon_rivals_of(const std::string& film_id) {
  client_->scan(keys::kArriving, 0, [&](const Entry& entry) {
    const Arrival rival = decode_arrival(entry.value);
    if (canonical(rival.film_id) == film_id) abandon(rival.asset);
  });
}

// The very spelling comes first, since an old catalog may have a title under each of two.
std::optional<Title> Catalog::find(std::string_view name) {
  std::optional<Title> title;
  await_migrated_catalog(*client_);
  for (const Film& film : find_films({canonical(name)})) {
    if (is_on_view_as(film, name) && (!title || film.name.value == name)) title = film.title();
  }
  return title;
}

std::optional<Title> Catalog::find(TitleId id) {
  const std::optional<Entry> listed = client_->read(keys::listed(id));
  const auto film = listed ? read_film(*client_, decode_name(listed->value)) : std::nullopt;
  if (!film) return std::nullopt;
  for (const auto& [main, edition] : film->editions) {
    for (const Title& title : film->titles(edition)) {
      if (title.id == id) return title;
    }
  }
  return std::nullopt;
}

std::optional<Film> Catalog::find_film(FilmKey key) { return read_film(*client_, key); }

std::vector<Film> Catalog::find_films(const std::vector<std::string>& names,
                                      std::optional<MasterHash> master) {
  std::set<std::string> prefixes;
  for (const std::string& name : names) prefixes.insert(keys::called(name));
  if (master) prefixes.insert(keys::made_from(lower_half(*master)));
  std::set<FilmKey> found_keys;
  for (const std::string& prefix : prefixes) {
    client_->scan(prefix, 0,
                  [&](const Entry& entry) { found_keys.insert(decode_name(entry.value)); });
  }
  return read_films(found_keys);
}

std::vector<Film> Catalog::read_films(const std::set<FilmKey>& wanted) {
  std::vector<std::string> names(wanted.size());
  std::ranges::transform(wanted, names.begin(), keys::film);
  std::vector<Film> films;
  for (const Entry& entry : read_each(*client_, names)) films.push_back(decode_film(entry.value));
  return films;
}

bool Catalog::has_film(const std::function<bool(const Film&)>& condition) {
  bool is_found = false;
  client_->scan(keys::kFilms, 0, [&](const Entry& entry) {
    is_found = is_found || condition(decode_film(entry.value));
  });
  return is_found;
}

std::map<ServerId, DiskRecord> Catalog::read_disks() { return read_disk_records(*client_); }

Directory Catalog::read() {
  await_migrated_catalog(*client_);
  return read_directory(*client_, keys::kDirectory);
}

Directory Catalog::read_servers() { return read_directory(*client_, keys::kServers); }

std::optional<std::string> Catalog::poster(TitleId id) {
  return read_attachment(*client_, keys::poster(id));
}

std::optional<std::string> Catalog::subtitles(TitleId id, std::size_t track) {
  return read_attachment(*client_, keys::subtitles(id, track));
}

std::optional<std::string> Catalog::receipt(TitleId id) {
  return read_attachment(*client_, keys::master_stamp(id));
}

void Catalog::rewrite_receipt(TitleId id, std::string_view receipt) {
  write_attachment(*client_, id, keys::listed(id), keys::master_stamp(id), receipt);
}

void Catalog::attach(TitleId id, const Attachments& attachments) {
  const std::string mark = keys::arriving(id);
  for (std::size_t track = 0; track < attachments.subtitles.size(); ++track) {
    write_attachment(*client_, id, mark, keys::subtitles(id, track), attachments.subtitles[track]);
  }
  write_attachment(*client_, id, mark, keys::master_stamp(id), attachments.receipt);
}

Film Catalog::amend(std::string_view name, const Change& change, std::string_view poster) {
  const std::optional<Title> title = find(name);
  if (title) return amend(title->film_key(), change, poster);
  require_whole();  // which would be the true cause
  throw Error("the catalog has no title named '{}'", name);
}

Film Catalog::amend(FilmKey film, const Change& change, std::string_view poster) {
  require_whole();
  while (true) {
    Transaction transaction = begin(film);
    if (transaction.film.editions.empty()) throw Error("the title has been purged");
    change(transaction.film);
    if (commit(transaction, poster)) return transaction.film;
  }
}

Title Catalog::retire(std::string_view name) {
  return amend(name, [](Film& film) { film.retired.set(true); }).title();
}

Title Catalog::rename(std::string_view name, const std::string& new_name) {
  check_name(canonical(new_name));
  return amend(name, [&](Film& film) { film.name.set(canonical(new_name)); }).title();
}

Title Catalog::unretire(const Title& edition, const std::function<bool(FilmKey)>& has_places) {
  const auto bring_back = [&](Film& film) {
    const TitleId basis = film.place_basis();
    film.unretire(edition.id);
    if (film.place_basis() == basis || !has_places(film.key)) return;
    throw Error(
        "viewers have places in an edition of another length: give --places keep to leave them at "
        "their times or, to shift them, unretire that edition and ingest this one's master with "
        R"(--id "{}" --replace and --places)",
        film.identity.value.id);
  };
  return amend(edition.film_key(), bring_back).title();
}

void Catalog::purge(const Title& edition) {
  require_whole();
  while (true) {
    Transaction transaction = begin(edition.film_key());
    Film& film = transaction.film;
    if (film.is_on_view() && film.current.value == edition.id) {
      throw Error("'{}' is on view: retire it first", film.name.value);
    }
    if (!film.editions.contains(edition.id)) return;
    if (film.editions.size() == 1 && shed_history(film)) {
      commit(transaction, {});
      continue;
    }
    const auto erased = film.purge(edition.id);
    for (const Asset& asset : erased->assets()) {
      transaction.writes.push_back(mark_purged(asset.id));
    }
    transaction.writes.push_back(detach_all(edition.id));
    commit(transaction, {});
  }
}

}  // namespace kvod::store
