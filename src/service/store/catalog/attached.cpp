#include "service/store/catalog/attached.h"

#include "service/store/catalog/catalog.h"
#include "service/store/format/film_values.h"
#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

// The keys that the title should have, and for each its value if that is among `attached`.
Entries pick_for(const Title& title, const Entries& attached) {
  const auto value_of = [&](const std::string& key) {
    const auto entry = attached.find(key);
    return entry != attached.end() && is_intact(entry->second) ? entry->second : "";
  };
  Entries picked;
  for (std::size_t track = 0; track < title.subtitles.size(); ++track) {
    const std::string key = keys::subtitles(title.id, track);
    picked[key] = value_of(key);
  }
  if (title.about.poster == 0) return picked;
  const std::string poster = value_of(keys::poster(title.id));
  const bool is_present = !poster.empty() && Catalog::checksum_of_poster(
                                                 decode_attachment(poster)) == title.about.poster;
  picked[keys::poster(title.id)] = is_present ? poster : "";
  return picked;
}

}  // namespace

Entries read_attached(Client& client, TitleId title) {
  Entries attached;
  client.scan(keys::attached_to(title), 0,
              [&](Entry entry) { attached[entry.key] = std::move(entry.value); });
  return attached;
}

bool is_all_of(const Title& title, const Entries& attached) {
  return std::ranges::none_of(pick_for(title, attached),
                              [](const auto& entry) { return entry.second.empty(); });
}

void put_back(Client& client, const Title& title, const Entries& attached) {
  const std::optional<Entry> stored = client.read(keys::film(title.film_key()));
  if (!stored) return;
  const Film film = decode_film(stored->value);
  if (!film.editions.contains(title.id)) return;
  for (const auto& [key, value] : pick_for(film.title(film.editions.at(title.id)), attached)) {
    if (value.empty()) continue;
    client.commit(
        {when({last_changed(one_key(stored->key), stored->revision)}, {put(key, value)})});
  }
}

}  // namespace kvod::store
