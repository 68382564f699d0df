#include "service/store/film.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/core/error.h"

namespace kvod::store {
namespace {

// Calls `visit` with each part of one film, and the same part of the other.
void for_each_part(auto& film, const Film& other, const auto& visit) {
  const auto ours = Film::parts(film);
  const auto theirs = Film::parts(other);
  [&]<std::size_t... kPart>(std::index_sequence<kPart...>) {
    (visit(std::get<kPart>(ours), std::get<kPart>(theirs)), ...);
  }(std::make_index_sequence<std::tuple_size_v<decltype(ours)>>());
}

}  // namespace

Edition Edition::of(const Title& title, MasterHash master) {
  return {.asset = {title.id, title.key, title.rate_kbps, title.video},
          .timeline = title.timeline,
          .audio_tracks = title.audio_tracks,
          .audio_traits = title.audio_traits,
          .subtitles = title.subtitles,
          .captions = title.captions,
          .place_shift = title.place_shift,
          .master = master,
          .missing_frames = title.missing_frames};
}

std::vector<Asset> Edition::assets() const {
  std::vector<Asset> all{asset};
  std::ranges::transform(renditions, std::back_inserter(all), &Rendition::asset);
  return all;
}

Ladder Edition::ladder() const {
  Ladder orders(renditions.size());
  std::ranges::transform(renditions, orders.begin(), &Rendition::order);
  return orders;
}

// This is stored, so it must come out the same in every release. The longest group only permits
// something, and so is no reason for another edition.
std::uint64_t checksum_of_order(MasterHash master, const Ladder& ladder,
                                const MasterOptions& options) {
  const auto number = [](const auto& given) { return given ? static_cast<int>(*given) : -1; };
  std::string text = fmt::format("{} {} {} {}", number(options.scan), number(options.gaps),
                                 number(options.codec), fmt::join(options.sound, " "));
  if (options.any_codec) text += " any";
  if (options.places.value_or(0) != 0) text += fmt::format(" shift:{}", *options.places);
  for (const auto& [lines, kbps] : ladder) text += fmt::format(" {}p:{}", lines, kbps);
  return XXH3_64bits_withSeed(text.data(), text.size(), lower_half(master));
}

EditionTrace Edition::trace() const {
  const Provenance made = provenance.value_or(Provenance{});
  return {checksum_of_order(master, ladder(), made.options), made.keys, place_basis,
          made.options.places.value_or(0)};
}

std::string distinct_id(const std::string& name, FilmKey key) {
  return fmt::format("{}#{:08x}", name, lower_half(raw(key)));
}

Film Film::of(const Title& title) {
  return {.key = title.film_key(),
          .editions = {{title.id, Edition::of(title, 0)}},
          .identity = {{.id = title.film_id, .aliases = title.aliases}},
          .name = {title.name},
          .current = {title.id},
          .retired = {title.retired},
          .copies = {title.copies},
          .about = {title.about},
          .window = {title.window},
          .own_labels = {title.labels},
          .protection = {title.protection},
          .airing = {title.airing}};
}

bool Film::has_id(std::string_view id) const {
  return identity.value.id == id || std::ranges::count(identity.value.aliases, id) > 0;
}

bool Film::has_master(MasterHash hash) const {
  return masters.contains(hash) || masters.contains(lower_half(hash));
}

std::vector<std::string> Film::labels() const {
  std::vector<std::string> all;
  std::ranges::set_union(sidecar_labels.value, own_labels.value, std::back_inserter(all));
  return all;
}

const Edition& Film::latest() const {
  ensure(!editions.empty(), "a film is erased with its last edition");
  return std::ranges::max_element(editions, {},
                                  [this](const auto& each) {
                                    return std::pair(each.first == current.value,
                                                     each.second.replaced_at);
                                  })
      ->second;
}

Title Film::title(const Edition& edition) const {
  const TitleId id = edition.asset.id;
  const bool is_latest = id == current.value || (!is_on_view() && id == latest().asset.id);
  Title joined{.id = id,
               .name = name.value,
               .timeline = edition.timeline,
               .key = edition.asset.key,
               .audio_tracks = edition.audio_tracks,
               .retired = retired.value || id != current.value,
               .copies = copies.value,
               .first_id = id == key ? TitleId{} : key,
               .labels = labels(),
               .audio_traits = edition.audio_traits,
               .subtitles = edition.subtitles,
               .captions = edition.captions,
               .about = about.value,
               .window = window.value,
               .film_id = identity.value.id,
               .aliases = identity.value.aliases,
               .place_shift = edition.place_shift,
               .rate_kbps = edition.asset.rate_kbps,
               .video = edition.asset.video};
  joined.missing_frames = edition.missing_frames;
  joined.airing = airing.value;
  if (joined.airing && edition.master != 0) joined.airing->recorded_since.reset();
  joined.protection = protection.value;
  joined.protection_set_at = std::chrono::milliseconds(protection.version);
  if (!is_latest) joined.about.poster = 0;  // the poster is stored beside the latest edition alone
  if (joined.retired) {
    joined.retired_at = std::chrono::milliseconds(
        is_latest ? std::max(retired.version, current.version + 1) : edition.replaced_at);
  }
  if (edition.renditions.empty()) return joined;
  for (const Asset& asset : edition.assets()) {
    joined.variants.push_back({asset.id, asset.rate_kbps, asset.peak_kbps, asset.video});
  }
  return joined;
}

// Subtitles and the poster are attached to the main asset alone.
std::vector<Title> Film::titles(const Edition& edition) const {
  std::vector<Title> all;
  all.reserve(1 + edition.renditions.size());
  all.push_back(title(edition));
  for (const Rendition& rendition : edition.renditions) {
    Title own = all.front();
    own.become(own.variants.at(all.size()));
    own.key = rendition.asset.key;
    own.first_id = key;
    own.subtitles.clear();
    own.about = {};
    all.push_back(std::move(own));
  }
  return all;
}

void Film::publish(const Edition& edition) {
  editions.emplace(edition.asset.id, edition);
  masters.insert(edition.master);
  current.set(edition.asset.id);
}

void Film::unretire(TitleId edition) {
  if (!editions.contains(edition)) throw Error("the title has been purged");
  if (current.value != edition) {
    if (is_on_view()) throw Error("'{}' is on view in its place: retire that first", name.value);
    std::optional<EditionTrace> rejected = purged_current.value;
    if (const auto last = editions.find(current.value); last != editions.end()) {
      last->second.rolled_back = true;
      rejected = last->second.trace();
    }
    std::vector<EditionTrace> all = rollbacks.value;
    std::erase(all, editions.at(edition).trace());
    if (rejected) all.push_back(*rejected);
    if (all.size() > kMostRollbacks) all.erase(all.begin());
    rollbacks.set(std::move(all));
  }
  current.set(edition);
  retired.set(false);
}

std::optional<Edition> Film::purge(TitleId edition) {
  auto erased = editions.extract(edition);
  if (!erased) return std::nullopt;
  if (edition == current.value) purged_current.set(erased.mapped().trace());
  return std::move(erased.mapped());
}

TitleId Film::place_basis() const {
  const bool is_purged = !editions.contains(current.value);
  return is_purged && purged_current.value ? purged_current.value->place_basis
                                           : latest().place_basis;
}

// A store that was restored from an older state counts again from there. Following the date lets
// the later of two such changes win.
void Film::date_changes(const Film& before, Version now) {
  version = std::max(before.version + 1, now);
  for_each_part(*this, before, [this](auto& part, const auto& then) {
    ensure(part.version != then.version || part == then, "a part is changed only by set()");
    if (part.version != then.version) part.version = version;
  });
  const auto replaced = editions.find(before.current.value);
  if (replaced != editions.end() && replaced->first != current.value) {
    replaced->second.replaced_at = version;
  }
}

void Film::merge(const Film& other) {
  const bool stays_retired = retired.value && retired.version == other.retired.version;
  const Versioned<TitleId> ours = current;
  for_each_part(*this, other, [](auto& part, const auto& theirs) {
    if (theirs.version >= part.version) part = theirs;
  });
  retired.value |= stays_retired;
  if (ours.version == current.version && !other.editions.contains(ours.value)) current = ours;
  for (const auto& [id, theirs] : other.editions) {
    Edition& edition = editions.try_emplace(id, theirs).first->second;
    edition.replaced_at = std::max(edition.replaced_at, theirs.replaced_at);
    edition.rolled_back |= theirs.rolled_back;
    edition.missing_frames = std::max(edition.missing_frames, theirs.missing_frames);
    if (Extent& extent = edition.timeline.extent; theirs.timeline.extent.supersedes(extent)) {
      extent = theirs.timeline.extent;
    }
  }
  delivered_as.insert(other.delivered_as.begin(), other.delivered_as.end());
  masters.insert(other.masters.begin(), other.masters.end());
  seen.insert(other.seen.begin(), other.seen.end());
  version = std::max(version, other.version);
}

bool Film::lacks_a_change_of(const Film& other) const {
  bool lacks = version < other.version;
  for_each_part(*this, other, [&](const auto& part, const auto& theirs) {
    lacks |= part.version < theirs.version;
  });
  return lacks || std::ranges::any_of(other.editions, [this](const auto& each) {
           return !editions.contains(each.first) ||
                  each.second.timeline.extent.supersedes(editions.at(each.first).timeline.extent);
         });
}

void Film::drop_editions(const std::set<TitleId>& purged) {
  std::erase_if(editions, [&](const auto& each) { return purged.contains(each.first); });
}

}  // namespace kvod::store
