#include "service/store/format/film_values.h"

#include <algorithm>

#include "base/core/unicode.h"
#include "service/store/format/film.pb.h"
#include "service/store/format/keys.h"
#include "service/store/format/protection_value.h"

namespace kvod::store {
namespace {

// An edition's message has the same fields for its main asset as a rendition's has.
void write_asset(const Asset& asset, auto& out) {
  out.set_id(raw(asset.id));
  out.set_key(asset.key.data(), asset.key.size());
  out.set_rate_kbps(asset.rate_kbps);
  out.set_peak_kbps(asset.peak_kbps);
  if (asset.video != VideoTraits{}) asset.video.write(*out.mutable_video());
}

Asset read_asset(const auto& in) {
  if (in.id() == 0 || in.key().size() != sizeof(Key)) throw Error("a title lacks an id or a key");
  Asset asset{.id = TitleId{in.id()},
              .rate_kbps = in.rate_kbps(),
              .video = VideoTraits::read(in.video()),
              .peak_kbps = in.peak_kbps()};
  std::ranges::copy(in.key(), asset.key.begin());
  return asset;
}

void write_provenance(const Provenance& provenance, stored::Edition::Provenance& out) {
  const MasterOptions& options = provenance.options;
  if (options.scan) out.set_scan(*options.scan);
  if (options.gaps) out.set_gaps(*options.gaps);
  out.mutable_sound()->Add(options.sound.begin(), options.sound.end());
  if (options.codec) out.set_codec(raw(*options.codec));
  if (options.longest_group) out.set_longest_group(*options.longest_group);
  out.set_any_codec(options.any_codec);
  if (options.places) out.set_places(*options.places);
  out.set_keys(provenance.keys);
  out.set_most_kbps(provenance.most_kbps);
}

Provenance read_provenance(const stored::Edition::Provenance& in) {
  MasterOptions options{.sound = {in.sound().begin(), in.sound().end()}};
  if (in.has_scan()) options.scan = in.scan();
  if (in.has_gaps()) options.gaps = in.gaps();
  if (in.has_codec()) options.codec = static_cast<VideoCodec>(in.codec());
  if (in.has_longest_group()) options.longest_group = in.longest_group();
  options.any_codec = in.any_codec();
  if (in.has_places()) options.places = in.places();
  return {std::move(options), in.keys(), in.most_kbps()};
}

void write_trace(const EditionTrace& trace, stored::Film::EditionTrace& out) {
  out.set_order(trace.order);
  out.set_keys(trace.keys);
  out.set_place_basis(raw(trace.place_basis));
  out.set_shift_s(trace.shift);
}

EditionTrace read_trace(const stored::Film::EditionTrace& in) {
  return {in.order(), in.keys(), TitleId{in.place_basis()}, in.shift_s()};
}

void write_airing(const Airing& airing, stored::Film::Airing& out) {
  out.set_channel(airing.channel);
  out.set_starts_ms(airing.starts.time_since_epoch().count());
  out.set_ends_ms(airing.ends.time_since_epoch().count());
  if (airing.recorded_since) {
    out.set_recorded_since_ms(airing.recorded_since->time_since_epoch().count());
  }
  out.set_revision(airing.revision);
}

Airing read_airing(const stored::Film::Airing& in) {
  const auto date = [](std::int64_t ms) {
    constexpr std::int64_t kYear2200 = 7'258'118'400'000;  // so that a Duration holds any span
    if (ms < 0 || ms > kYear2200) throw Error("a programme has an impossible date");
    return Date(std::chrono::milliseconds(ms));
  };
  Airing airing{in.channel(), date(in.starts_ms()), date(in.ends_ms()), {}, in.revision()};
  if (in.has_recorded_since_ms()) airing.recorded_since = date(in.recorded_since_ms());
  return airing;
}

void write_decisions(const Film& film, stored::Film& out) {
  const Answered& answered = film.answered.value;
  out.mutable_answered()->set_had_unnoted_option(answered.had_unnoted_option);
  if (answered.demand) out.mutable_answered()->set_demand(raw(*answered.demand));
  out.mutable_described()->Add(film.described.value.begin(), film.described.value.end());
  for (const EditionTrace& trace : film.rollbacks.value) write_trace(trace, *out.add_rollbacks());
  if (film.purged_current.value) {
    write_trace(*film.purged_current.value, *out.mutable_purged_current());
  }
}

void read_decisions(const stored::Film& in, Film& film) {
  if (!in.has_answered()) refuse_unmigrated();
  film.answered.value = {std::nullopt, in.answered().had_unnoted_option()};
  if (in.answered().has_demand()) {
    film.answered.value.demand = static_cast<Demand>(in.answered().demand());
  }
  film.described.value.assign(in.described().begin(), in.described().end());
  for (const auto& trace : in.rollbacks()) film.rollbacks.value.push_back(read_trace(trace));
  if (in.has_purged_current()) film.purged_current.value = read_trace(in.purged_current());
}

void write_edition(const Edition& edition, stored::Edition& out) {
  if (edition.provenance) write_provenance(*edition.provenance, *out.mutable_provenance());
  write_asset(edition.asset, out);
  for (const auto& [asset, order] : edition.renditions) {
    stored::Edition::Rendition& rendition = *out.add_renditions();
    write_asset(asset, rendition);
    rendition.set_ordered_lines(order.lines);
    rendition.set_ordered_kbps(order.kbps);
  }
  out.set_frames(edition.timeline.extent.end);
  out.set_frames_per_block(edition.timeline.frames_per_block);
  out.set_rate_num(edition.timeline.rate_num);
  out.set_rate_den(edition.timeline.rate_den);
  out.mutable_audio_tracks()->Add(edition.audio_tracks.begin(), edition.audio_tracks.end());
  for (const AudioTraits& traits : edition.audio_traits) traits.write(*out.add_audio_traits());
  for (const SubtitleTrack& subtitles : edition.subtitles) {
    stored::Edition::Subtitles& track = *out.add_subtitles();
    track.set_language(subtitles.language);
    track.set_forced(subtitles.forced);
    track.set_hearing_impaired(subtitles.hearing_impaired);
    track.set_commentary(subtitles.commentary);
    track.set_caption_service(subtitles.caption_service);
  }
  out.set_cea608(edition.captions.cea608);
  out.set_cea708(edition.captions.cea708);
  out.set_place_shift(edition.place_shift);
  out.set_place_basis(raw(edition.place_basis));
  out.set_master(edition.master);
  out.set_ingest_revision(edition.ingest_revision);
  out.set_replaced_at(edition.replaced_at);
  out.set_rolled_back(edition.rolled_back);
  out.set_missing_frames(edition.missing_frames);
  if (const std::optional<Date> since = edition.timeline.extent.live_since) {
    out.set_live_since_ms(since->time_since_epoch().count());
    out.set_end_is_planned(edition.timeline.extent.is_planned);
  }
}

void write_description(const About& about, const LicenceWindow& window, stored::Description& out) {
  out.set_series(about.series);
  out.set_season(about.season);
  out.set_episode(about.episode);
  out.set_rating(about.rating);
  out.set_summary(about.summary);
  out.set_poster(about.poster);
  if (window.opens) out.set_opens(window.opens->time_since_epoch().count());
  if (window.closes) out.set_closes(window.closes->time_since_epoch().count());
}

void write_delivered(const Delivered& delivered, stored::Film::Delivered& out) {
  out.set_sidecar(delivered.sidecar);
  out.set_about(delivered.about);
  out.set_window(delivered.window);
  out.mutable_labels()->Add(delivered.labels.begin(), delivered.labels.end());
  out.set_clears_labels(delivered.clears_labels);
  out.mutable_revision()->Add(delivered.revision.begin(), delivered.revision.end());
  out.set_series(delivered.qualifiers.series);
  out.set_season(delivered.qualifiers.season);
  out.set_episode(delivered.qualifiers.episode);
  out.set_year(delivered.qualifiers.year);
  if (delivered.label_option) out.set_label_option(*delivered.label_option);
  out.set_record(raw(delivered.record));
  out.set_recorded_since(delivered.recorded_since);
  out.set_had_unnoted_sidecars(delivered.had_unnoted_sidecars);
}

Delivered read_delivered(const stored::Film::Delivered& in) {
  return {.sidecar = in.sidecar(),
          .about = in.about(),
          .window = in.window(),
          .labels = {in.labels().begin(), in.labels().end()},
          .clears_labels = in.clears_labels(),
          .revision = {in.revision().begin(), in.revision().end()},
          .qualifiers = {in.series(), in.season(), in.episode(), in.year()},
          .label_option = in.has_label_option() ? std::optional(in.label_option()) : std::nullopt,
          .record = static_cast<Delivered::Record>(in.record()),
          .recorded_since = in.recorded_since(),
          .had_unnoted_sidecars = in.had_unnoted_sidecars()};
}

void write_protection(const Protection& protection, stored::Protection& out) {
  out.set_scheme(raw(protection.scheme));
  out.set_licensor(raw(protection.licensor));
  out.set_trial_was_asked_for(protection.licensor == Protection::Licensor::kGatewayToo);
  for (const ContentKey& key : protection.keys) {
    stored::Protection::Key& stored_key = *out.add_keys();
    stored_key.set_id(key.id.data(), key.id.size());
    stored_key.set_secret(key.secret.data(), key.secret.size());
    stored_key.set_constant_iv(key.constant_iv.data(), key.constant_iv.size());
    for (const DrmSystem& system : key.systems) {
      stored::Protection::System& stored_system = *stored_key.add_systems();
      stored_system.set_id(system.id.data(), system.id.size());
      stored_system.set_pssh(system.pssh);
      stored_system.set_dash_xml(system.dash_xml);
      stored_system.set_hls_key(system.hls_key);
    }
  }
}

Uuid sixteen_bytes(const std::string& bytes) {
  Uuid all{};
  if (bytes.size() != all.size()) throw Error("a film's protection has a key or id cut short");
  std::ranges::copy(bytes, all.begin());
  return all;
}

Protection read_protection(const stored::Protection& in) {
  if (in.keys().empty() || in.scheme() > 1 || in.licensor() > 1) {
    throw Error("a film's protection has no key, or is of an unknown kind");
  }
  Protection protection{.scheme = static_cast<Protection::Scheme>(in.scheme()),
                        .licensor = static_cast<Protection::Licensor>(in.licensor())};
  for (const auto& stored_key : in.keys()) {
    ContentKey key{.id = sixteen_bytes(stored_key.id()),
                   .secret = sixteen_bytes(stored_key.secret()),
                   .constant_iv = sixteen_bytes(stored_key.constant_iv())};
    for (const auto& system : stored_key.systems()) {
      key.systems.push_back(
          {sixteen_bytes(system.id()), system.pssh(), system.dash_xml(), system.hls_key()});
    }
    protection.keys.push_back(std::move(key));
  }
  if (protection.licensor == Protection::Licensor::kGatewayToo && !in.trial_was_asked_for()) {
    refuse_unmigrated();
  }
  return protection;
}

}  // namespace

std::string encode_protection(const Protection& protection) {
  stored::Protection out;
  write_protection(protection, out);
  return out.SerializeAsString();
}

Protection decode_protection(std::string_view bytes) {
  stored::Protection in;
  if (!in.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Error("a film's protection is malformed");
  }
  return read_protection(in);
}

Edition read_edition(const stored::Edition& in) {
  Edition edition{
      .asset = read_asset(in),
      .timeline = {{in.frames_per_block(), in.rate_num(), in.rate_den()}, {.end = in.frames()}},
      .audio_tracks = {in.audio_tracks().begin(), in.audio_tracks().end()},
      .captions = {in.cea608(), in.cea708()},
      .place_shift = in.place_shift(),
      .place_basis = TitleId{in.place_basis()},
      .master = in.master(),
      .ingest_revision = in.ingest_revision(),
      .replaced_at = in.replaced_at(),
      .rolled_back = in.rolled_back(),
      .missing_frames = static_cast<FrameIndex>(in.missing_frames())};
  if (in.has_provenance()) edition.provenance = read_provenance(in.provenance());
  if (in.has_live_since_ms()) {
    edition.timeline.extent.live_since.emplace(std::chrono::milliseconds(in.live_since_ms()));
    edition.timeline.extent.is_planned = in.end_is_planned();
  }
  if (!edition.timeline.is_sound()) throw Error("a title lacks frames or a frame rate");
  for (const auto& rendition : in.renditions()) {
    edition.renditions.push_back(
        {read_asset(rendition), {rendition.ordered_lines(), rendition.ordered_kbps()}});
  }
  for (const auto& track : in.audio_traits()) {
    edition.audio_traits.push_back(AudioTraits::read(track));
  }
  for (const auto& track : in.subtitles()) {
    edition.subtitles.push_back({track.language(), track.forced(), track.hearing_impaired(),
                                 track.commentary(), track.caption_service()});
  }
  return edition;
}

void read_description(const stored::Description& in, Film& film) {
  film.about.value = {in.series(), in.season(),  in.episode(),
                      in.rating(), in.summary(), in.poster()};
  if (in.has_opens()) film.window.value.opens.emplace(std::chrono::seconds(in.opens()));
  if (in.has_closes()) film.window.value.closes.emplace(std::chrono::seconds(in.closes()));
}

std::string encode(const Film& film) {
  stored::Film out;
  const auto add_all = [](auto* field, const auto& values) {
    field->Add(values.begin(), values.end());
  };
  out.set_key(raw(film.key));
  for (const auto& [id, edition] : film.editions) write_edition(edition, *out.add_editions());
  out.set_id(film.identity.value.id);
  out.set_id_origin(raw(film.identity.value.origin));
  add_all(out.mutable_aliases(), film.identity.value.aliases);
  out.set_name(film.name.value);
  out.set_current(raw(film.current.value));
  out.set_retired(film.retired.value);
  out.set_extra_copies(film.copies.value - Title::kUsualCopies);
  write_description(film.about.value, film.window.value, *out.mutable_description());
  add_all(out.mutable_sidecar_labels(), film.sidecar_labels.value);
  add_all(out.mutable_own_labels(), film.own_labels.value);
  add_all(out.mutable_lapsed_labels(), film.lapsed_labels.value);
  if (film.protection.value) write_protection(*film.protection.value, *out.mutable_protection());
  write_delivered(film.delivered.value, *out.mutable_delivered());
  add_all(out.mutable_delivered_as(), film.delivered_as);
  add_all(out.mutable_masters(), film.masters);
  add_all(out.mutable_seen(), film.seen);
  write_decisions(film, out);
  if (film.airing.value) write_airing(*film.airing.value, *out.mutable_airing());
  out.set_version(film.version);
  std::apply([&](const auto&... part) { (out.add_part_versions(part.version), ...); },
             Film::parts(film));
  return versioned(out);
}

Film decode_film(std::string_view value) {
  stored::Film in;
  parse_into(in, value);
  Film film{.key = FilmKey{in.key()},
            .identity = {{.id = in.id(),
                          .origin = static_cast<IdOrigin>(in.id_origin()),
                          .aliases = {in.aliases().begin(), in.aliases().end()}}},
            .name = {in.name()},
            .current = {TitleId{in.current()}},
            .retired = {in.retired()},
            .copies = {Title::kUsualCopies + in.extra_copies()},
            .delivered = {read_delivered(in.delivered())},
            .delivered_as = {in.delivered_as().begin(), in.delivered_as().end()},
            .masters = {in.masters().begin(), in.masters().end()},
            .seen = {in.seen().begin(), in.seen().end()},
            .version = in.version()};
  film.sidecar_labels.value.assign(in.sidecar_labels().begin(), in.sidecar_labels().end());
  film.own_labels.value.assign(in.own_labels().begin(), in.own_labels().end());
  film.lapsed_labels.value.assign(in.lapsed_labels().begin(), in.lapsed_labels().end());
  if (in.has_protection()) film.protection.value = read_protection(in.protection());
  read_description(in.description(), film);
  if (in.has_airing()) film.airing.value = read_airing(in.airing());
  for (const auto& edition : in.editions()) {
    film.editions.emplace(TitleId{edition.id()}, read_edition(edition));
  }
  if (in.key() == 0 || film.editions.empty()) throw Error("a film lacks a key or an edition");
  int next = 0;
  const auto read_version = [&](auto& part) {
    if (next < in.part_versions_size()) part.version = in.part_versions(next++);
  };
  std::apply([&](auto&... part) { (read_version(part), ...); }, Film::parts(film));
  read_decisions(in, film);
  return film;
}

std::string encode(const Arrival& arrival) {
  stored::Arrival out;
  out.set_asset(raw(arrival.asset));
  out.set_film_id(arrival.film_id);
  return versioned(out);
}

Arrival decode_arrival(std::string_view value) {
  stored::Arrival in;
  parse_into(in, value);
  return {TitleId{in.asset()}, in.film_id()};
}

Entries index_of(const Film& film) {
  Entries index;
  if (film.editions.empty()) return index;
  const auto add = [&, value = encode(film.key)](std::string key) {
    index.emplace(std::move(key), value);
  };
  std::vector<std::string> ids = film.identity.value.aliases;
  ids.push_back(film.identity.value.id);
  for (const std::string& id : ids) {
    add(keys::of_film_id(id));
    add(keys::called(id, film.key));
  }
  if (film.is_on_view()) add(keys::of_name(film.name.value));
  add(keys::called(canonical(film.name.value), film.key));
  for (const std::string& name : film.delivered_as) add(keys::called(name, film.key));
  for (const MasterHash master : film.masters) add(keys::made_from(lower_half(master), film.key));
  for (const auto& [id, edition] : film.editions) {
    for (const Asset& asset : edition.assets()) add(keys::listed(asset.id));
  }
  return index;
}

}  // namespace kvod::store
