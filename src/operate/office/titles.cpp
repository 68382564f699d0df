#include "operate/office/titles.h"

#include <fmt/chrono.h>

#include "base/core/unicode.h"
#include "film/ingest/guide.h"
#include "film/media/asset_folder.h"
#include "film/media/mp4/uuid.h"

namespace kvod::office {
namespace {

// What is known of the titles' copies.
struct CopyReports {
  // A store that is new knows nothing of a disk until its server has reached it.
  CopyReports(const cluster::Cluster& cluster, store::Catalog& catalog, const Directory& directory)
      : directory(directory) {
    std::optional<std::map<ServerId, store::DiskRecord>> disks;
    for (const cluster::Node& server : cluster.all(cluster::Role::kServer)) {
      const ServerId id{server.name.id};
      if (directory.servers.contains(id)) continue;
      if (!disks) disks = catalog.read_disks();
      is_complete &= disks->contains(id);
    }
  }

  const Directory& directory;
  bool is_complete = true;  // every server has reported
};

Json describe_protection(const Title& title) {
  if (!title.protection) return nullptr;
  std::vector<std::string> ids;
  for (const ContentKey& key : title.protection->keys) ids.push_back(media::mp4::uuid_text(key.id));
  return {{"scheme", title.protection->scheme_name()},
          {"key_ids", ids},
          {"clearkey", title.protection->licensor == Protection::Licensor::kGatewayToo}};
}

double fps_of(const Title& title) {
  return static_cast<double>(title.timeline.rate_num) / title.timeline.rate_den;
}

// A title's copies as the servers report them.
struct Copies {
  Copies(const CopyReports& reports, const Title& title) {
    const Directory& directory = reports.directory;
    if (directory.find(title.id) == nullptr) return;  // just purged
    const std::vector<ServerId> whole = directory.copies_of(title.id);
    const bool lacks = title.is_rendition() ? whole.empty() : directory.lacks_an_asset_of(title);
    (reports.is_complete ? lost : unknown) = lacks && !title.retired;
    if (whole.empty()) return;
    for (const ServerId server : directory.holders(title.id)) serving.push_back(raw(server));
    under_way = std::ranges::count_if(directory.keepers(title.id), [&](ServerId keeper) {
      return std::ranges::count(whole, keeper) == 0;
    });
  }

  std::vector<std::uint32_t> serving;
  std::size_t under_way = 0;
  bool lost = false;
  bool unknown = false;
};

Json describe_audio(const Title& title) {
  constexpr std::array kCodecs{"aac", "ac3", "eac3"};
  Json tracks = Json::array();
  for (const std::string& language : title.audio_tracks) {
    const auto [codec, channels, role] = title.audio(tracks.size());
    tracks.push_back({{"language", language},
                      {"codec", kCodecs.at(static_cast<std::size_t>(codec))},
                      {"channels", channels},
                      {"described", role == AudioRole::kDescribed},
                      {"role", role_name(role)}});
  }
  return tracks;
}

Json describe(std::optional<std::chrono::sys_seconds> date) {
  if (!date) return nullptr;
  return fmt::format("{:%FT%TZ}", fmt::gmtime(date->time_since_epoch().count()));
}

const char* state_of(const Title& title, const Copies& copies) {
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  if (title.retired) return "retired";
  if (copies.lost) return "lost";
  if (copies.unknown) return "unknown";
  if (title.timeline.extent.live_since) return "recording";
  if (title.window.contains(now)) return "on view";
  return title.window.opens > now ? "coming" : "expired";
}

Json describe_side(int pixels) { return pixels > 0 ? Json(pixels) : Json(); }

// Each has all that its copies depend on.
std::vector<Title> renditions_of(const Title& title) {
  std::vector<Title> renditions;
  for (const Variant& variant : title.variants) {
    if (variant.id != title.id) renditions.emplace_back(title).become(variant);
  }
  return renditions;
}

Json describe_renditions(const Title& title, const CopyReports& reports) {
  Json list = Json::array();
  for (const Title& rendition : renditions_of(title)) {
    const Copies copies(reports, rendition);
    list.push_back({{"id", media::to_hex(rendition.id)},
                    {"rate_kbps", rendition.rate_kbps},
                    {"peak_kbps", title.variants.at(list.size() + 1).peak_kbps},
                    {"codec", codec_name(rendition.video.codec)},
                    {"width", rendition.video.width},
                    {"height", rendition.video.height},
                    {"copies", copies.serving.size()},
                    {"copies_under_way", copies.under_way},
                    {"servers", copies.serving},
                    {"lost", copies.lost}});
  }
  return list;
}

Json describe_title(const Title& title, const CopyReports& reports, double stream_kbps) {
  const Copies copies(reports, title);
  return {{"id", media::to_hex(title.id)},
          {"name", title.name},
          {"film_id", title.film_id},
          {"aliases", title.aliases},
          {"state", state_of(title, copies)},
          {"duration_s", title.timeline.length()},
          {"missing_s", title.missing()},
          {"frames", title.timeline.extent.end},
          {"fps", fps_of(title)},
          {"rate_kbps", title.rate_kbps > 0 ? title.rate_kbps : std::lround(stream_kbps)},
          {"codec", codec_name(title.video.codec)},
          {"width", describe_side(title.video.width)},
          {"height", describe_side(title.video.height)},
          {"renditions", describe_renditions(title, reports)},
          {"audio_tracks", title.audio_tracks},
          {"audio", describe_audio(title)},
          {"subtitles", describe_subtitles(title)},
          {"captions", title.captions.names()},
          {"labels", title.labels},
          {"protection", describe_protection(title)},
          {"channel", title.airing ? Json(title.airing->channel) : Json()},
          {"aired_at",
           title.airing ? describe(floor<std::chrono::seconds>(title.airing->starts)) : Json()},
          {"series", title.about.series},
          {"season", title.about.season},
          {"episode", title.about.episode},
          {"rating", title.about.rating},
          {"summary", title.about.summary},
          {"poster", title.about.poster != 0},
          {"licence_opens", describe(title.window.opens)},
          {"licence_closes", describe(title.window.closes)},
          {"copies", copies.serving.size()},
          {"copies_under_way", copies.under_way},
          {"least_copies", title.copies},
          {"servers", copies.serving},
          {"lost", copies.lost},
          {"retired", title.retired}};
}

}  // namespace

Json describe_subtitles(const Title& title) {
  Json tracks = Json::array();
  for (const auto& [language, forced, hearing_impaired, commentary, service] : title.subtitles) {
    tracks.push_back({{"language", language},
                      {"forced", forced},
                      {"hearing_impaired", hearing_impaired},
                      {"commentary", commentary},
                      {"caption_service", service}});
  }
  return tracks;
}

Json describe_titles(const cluster::Cluster& cluster, store::Catalog& catalog,
                     const std::vector<Title>& titles, const Directory& directory) {
  const CopyReports reports(cluster, catalog, directory);
  Json list = Json::array();
  for (const Title& title : titles) {
    list.push_back(describe_title(title, reports, cluster.budgets.bitrate_kbps));
  }
  return list;
}

Directory directory_of(const std::vector<Title>& titles, store::Catalog& catalog) {
  Directory directory = catalog.read_servers();
  for (const Title& title : titles) {
    directory.put(title);
    for (const Title& rendition : renditions_of(title)) directory.put(rendition);
  }
  return directory;
}

store::Catalog::Change change_of(const TitleChange& wanted) {
  TitleChange tidy = wanted;
  if (wanted.name) store::Catalog::check_name(*(tidy.name = canonical(*wanted.name)));
  if (wanted.labels) tidy.labels = store::Catalog::tidy_labels(*wanted.labels);
  return [tidy](store::Film& film) {
    if (tidy.name) film.name.set(*tidy.name);
    if (tidy.labels) ingest::relabel(film, *tidy.labels);
    if (tidy.retires) film.retired.set(true);
  };
}

}  // namespace kvod::office
