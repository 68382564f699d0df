#include "service/store/migrations/copies.h"

#include "service/store/format/keys.h"
#include "service/store/migrations/first_level/old_films.h"
#include "service/store/migrations/first_level/old_titles.h"
#include "service/store/migrations/first_level/old_viewings.h"
#include "service/store/sessions/pack.h"

namespace kvod::store {
namespace {

std::string upgrade_pack(const Entry& pack) {
  const Entries before = open_pack(pack);
  Entries after = before;
  for (auto& [key, value] : after) value = migrate_value(key, value);
  return after == before ? pack.value : close_pack(pack.key, after);
}

// A node that offered old titles offers them again as films, once it is upgraded.
std::string upgrade_offer(const std::string& offer) {
  const Entries before = decode_entries(offer);
  Entries after;
  for (const auto& [key, value] : before) {
    if (!key.starts_with(keys::kOldTitles)) after[key] = migrate_value(key, value);
  }
  return after == before ? offer : encode(after);
}

std::string upgrade_contents(const std::string& key, const std::string& value) {
  if (key.starts_with(keys::kViewings)) {
    return keys::is_pack(key) ? upgrade_pack({key, value}) : upgrade_viewing(value);
  }
  if (key.starts_with(keys::kFilms)) return upgrade_film(value);
  return key.starts_with(keys::kOffers) ? upgrade_offer(value) : value;
}

}  // namespace

std::string migrate_value(const std::string& key, const std::string& value) try {
  // This is a plain note, which may begin with any byte.
  return key == keys::kStoreName ? value : with_key_mark(upgrade_contents(key, value));
} catch (const Error&) {
  return value;
}

void migrate_catalog_copy(Entries& entries) {
  for (auto& [key, value] : entries) {
    if (key.starts_with(keys::kFilms)) value = migrate_value(key, value);
  }
  upgrade_titles(entries, TitleSource::kCopy, date_now());
}

}  // namespace kvod::store
