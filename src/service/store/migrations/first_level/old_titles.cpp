#include "service/store/migrations/first_level/old_titles.h"

#include <algorithm>
#include <iterator>

#include "base/core/unicode.h"
#include "service/store/format/film.pb.h"
#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

// The places in an old title's list of versions.
enum class OldPart : std::uint8_t {
  kName = 0,
  kRetired = 2,
  kCopies = 3,
  kLabels = 4,
  kAbout = 5,
  kWindow = 6,
  kSidecar = 7,
  kWithdrawn = 8,
};

// 3.0.0 gave the version 1 to each title that it found in a live store, so that beats any with
// none.
Version old_version(const stored::OldTitle& old, OldPart part, TitleSource source) {
  const Version version = raw(part) < old.part_versions_size() ? old.part_versions(raw(part)) : 0;
  return version == 0 ? raw(source) : std::max<Version>(version, raw(TitleSource::kLiveStore) + 1);
}

Delivered old_deliveries(const stored::OldTitle& old, const Film& film, Date upgraded) {
  const About& about = film.about.value;
  Delivered delivered{.labels = film.sidecar_labels.value,
                      .qualifiers = {about.series, about.season, about.episode},
                      .label_option = old.knows_labels() ? old.labels_checksum() : 0};
  const bool is_from_before_3 = old.version() == 0 || old.upgraded() != 0;
  if (is_from_before_3 && !old.knows_labels()) delivered.label_option.reset();
  if (old.knows_sidecar()) {
    const bool had_only_one =
        !is_from_before_3 && old.first_id() == 0 && film.delivered.version == film.current.version;
    delivered.sidecar = old.sidecar_checksum();
    delivered.record =
        had_only_one ? Delivered::Record::kOnlyChecksum : Delivered::Record::kIncomplete;
    delivered.recorded_since = film.delivered.version;
  } else if (is_from_before_3 && (about != About{} || film.window.value != LicenceWindow{} ||
                                  old.labels_size() > 0 || old.sidecar_checksum() != 0)) {
    delivered.record = Delivered::Record::kIncomplete;
    delivered.recorded_since =
        old.upgraded() != 0 ? old.upgraded() : upgraded.time_since_epoch().count();
  }
  delivered.had_unnoted_sidecars = delivered.record == Delivered::Record::kIncomplete;
  return delivered;
}

// The film as one old title tells of it.
Film read_old_title(std::string_view value, TitleSource source, Date upgraded) {
  stored::OldTitle old;
  stored::Edition media;
  stored::Description description;
  parse_into(old, value);
  parse_into(media, value);
  parse_into(description, value);
  const auto version = [&](OldPart part) { return old_version(old, part, source); };

  Edition edition = read_edition(media);
  edition.master = media.id() >> 32;
  edition.rolled_back = old.withdrawn();
  edition.replaced_at = old.retired() ? version(OldPart::kRetired) : 0;
  Film film{.key = FilmKey{old.first_id() != 0 ? old.first_id() : media.id()},
            .editions = {{edition.asset.id, edition}},
            .name = {old.name(), version(OldPart::kName)},
            .current = {edition.asset.id, version(OldPart::kRetired)},
            .retired = {old.retired(), version(OldPart::kWithdrawn)},
            .copies = {Title::kUsualCopies + old.extra_copies() + old.copies_under_way(),
                       version(OldPart::kCopies)},
            .about = {.version = version(OldPart::kAbout)},
            .window = {.version = version(OldPart::kWindow)},
            .sidecar_labels = {.version = version(OldPart::kLabels)},
            .own_labels = {.version = version(OldPart::kLabels)},
            .delivered = {.version = version(OldPart::kSidecar)},
            .delivered_as = {old.other_names().begin(), old.other_names().end()},
            .masters = {edition.master},
            .version = std::max(old.version(), version(OldPart::kName))};
  film.delivered_as.insert(canonical(old.name()));
  read_description(description, film);
  for (const std::string& label : old.labels()) {
    const bool is_delivered = std::ranges::count(old.sidecar_labels(), label) > 0;
    (is_delivered ? film.sidecar_labels : film.own_labels).value.push_back(label);
  }
  film.delivered.value = old_deliveries(old, film, upgraded);
  film.identity.value = {canonical(old.name()), IdOrigin::kName};
  return film;
}

// The edition on view speaks for the film. If there is none, and the others disagree about the
// rights, the film is closed and keeps only the labels that all of them have.
Film join_editions(const std::vector<Film>& editions) {
  Film film = std::ranges::max(editions, {}, [](const Film& edition) {
    return std::tuple(!edition.retired.value, edition.current.version,
                      edition.current.value != edition.key);
  });
  film.editions.at(film.current.value).rolled_back = false;
  const Film speaker = film;
  for (const Film& other : editions) {
    if (other.current.value != speaker.current.value) film.merge(other);
  }
  // The newest versions stay, so that an older copy of this film never wins.
  std::apply(
      [&](auto&... part) {
        std::apply([&](const auto&... said) { ((part.value = said.value), ...); },
                   Film::parts(speaker));
      },
      Film::parts(film));
  film.identity.version = film.version;
  if (!film.retired.value) return film;

  film.retired.version = std::max(film.retired.version, film.current.version);
  for (const Film& other : editions) {
    const std::vector<std::string> labels = other.labels();
    if (labels == speaker.labels() && other.window.value == speaker.window.value) continue;
    const auto is_disputed = [&](const auto& one) { return std::ranges::count(labels, one) == 0; };
    std::erase_if(film.sidecar_labels.value, is_disputed);
    std::erase_if(film.own_labels.value, is_disputed);
    film.window.value = Film::kClosedUntilDescribed;
  }
  return film;
}

}  // namespace

void upgrade_titles(Entries& entries, TitleSource source, Date upgraded) {
  std::map<FilmKey, std::vector<Film>> editions;
  std::erase_if(entries, [&](const Entries::value_type& entry) {
    if (!entry.first.starts_with(keys::kOldTitles)) return false;
    try {
      const Film edition = read_old_title(entry.second, source, upgraded);
      editions[edition.key].push_back(edition);
      return true;
    } catch (const Error&) {
      return false;  // whoever reads the entry reports that
    }
  });
  std::vector<Film> films;
  films.reserve(editions.size());
  for (const auto& [key, its_own] : editions) films.push_back(join_editions(its_own));

  // Of films that have one name, the one on view gets it as its id, or else the last that was.
  std::ranges::stable_sort(films, std::greater(), [](const Film& film) {
    return std::pair(film.is_on_view(), film.version);
  });
  std::set<std::string> ids;
  for (Film& film : films) {
    std::string& id = film.identity.value.id;
    if (!ids.insert(id).second) id = distinct_id(id, film.key);
    // An upgrade that was interrupted has written the film, and left some of its old titles.
    entries.try_emplace(keys::film(film.key), encode(film));
  }
}

}  // namespace kvod::store
