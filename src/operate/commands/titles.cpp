#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/core/timecode.h"
#include "film/ingest/batch.h"
#include "film/ingest/copies.h"
#include "film/ingest/delivery/delivery.h"
#include "film/media/asset_folder.h"
#include "film/media/mp4/uuid.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/destination.h"
#include "operate/commands/key_options.h"
#include "operate/commands/print_json.h"
#include "operate/upkeep/purge.h"
#include "operate/upkeep/reach.h"
#include "service/store/catalog/catalog.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::commands {
namespace {

using OrderedJson = nlohmann::ordered_json;

OrderedJson describe_protection(const Title& title) {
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

// What is known of the titles' copies.
struct CopyReports {
  // A store that is new knows nothing of a disk until its server has reached it.
  CopyReports(const cluster::Cluster& cluster, store::Catalog& catalog, Directory known)
      : directory(std::move(known)) {
    const std::map<ServerId, store::DiskRecord> disks = catalog.read_disks();
    for (const cluster::Node& server : cluster.all(cluster::Role::kServer)) {
      const ServerId id{server.name.id};
      is_complete &= directory.servers.contains(id) || disks.contains(id);
    }
  }

  Directory directory;
  bool is_complete = true;  // every server has reported
};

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

  std::string to_string() const {
    if (under_way == 0) return std::to_string(serving.size());
    return fmt::format("{}+{}", serving.size(), under_way);
  }

  std::vector<std::uint32_t> serving;
  std::size_t under_way = 0;
  bool lost = false;
  bool unknown = false;
};

OrderedJson describe_audio(const Title& title) {
  constexpr std::array kCodecs{"aac", "ac3", "eac3"};
  OrderedJson tracks = OrderedJson::array();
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

OrderedJson describe_subtitles(const Title& title) {
  OrderedJson tracks = OrderedJson::array();
  for (const auto& [language, forced, hearing_impaired, commentary, service] : title.subtitles) {
    tracks.push_back({{"language", language},
                      {"forced", forced},
                      {"hearing_impaired", hearing_impaired},
                      {"commentary", commentary},
                      {"caption_service", service}});
  }
  return tracks;
}

OrderedJson describe(std::optional<std::chrono::sys_seconds> date) {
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

OrderedJson describe_side(int pixels) { return pixels > 0 ? OrderedJson(pixels) : OrderedJson(); }

// Each has all that its copies depend on.
std::vector<Title> renditions_of(const Title& title) {
  std::vector<Title> renditions;
  for (const Variant& variant : title.variants) {
    if (variant.id != title.id) renditions.emplace_back(title).become(variant);
  }
  return renditions;
}

OrderedJson describe_renditions(const Title& title, const CopyReports& reports) {
  OrderedJson list = OrderedJson::array();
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

void print_titles_json(const std::vector<Title>& titles, const CopyReports& reports,
                       double stream_kbps) {
  OrderedJson list = OrderedJson::array();
  for (const Title& title : titles) {
    const Copies copies(reports, title);
    list.push_back({{"id", media::to_hex(title.id)},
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
                    {"retired", title.retired}});
  }
  print_json({{"titles", list}});
}

void print_table(const std::vector<Title>& titles, const CopyReports& reports) {
  constexpr std::string_view kRow = "{:16}  {:>8}  {:7}  {:6}  {:11}  {}\n";
  fmt::print(kRow, "ID", "LENGTH", "STATE", "COPIES", "AUDIO", "NAME");
  for (const Title& title : titles) {
    const Copies copies(reports, title);
    const std::string lack =
        title.missing_frames > 0 ? fmt::format(" ({:.2f} s missing)", title.missing()) : "";
    fmt::print(kRow, media::to_hex(title.id), timecode(title.timeline.length()),
               state_of(title, copies), copies.to_string(),
               fmt::to_string(fmt::join(title.audio_tracks, ",")), title.name + lack);
  }
}

std::vector<Title> list_by_name(const Directory& directory) {
  std::vector<Title> titles;
  for (const auto& [id, title] : directory.titles()) {
    if (!title.is_rendition()) titles.push_back(title);
  }
  std::ranges::sort(titles, {}, [](const Title& title) {
    return std::tuple(std::string_view(title.name), !title.retired, title.retired_at, title.id);
  });
  return titles;
}

Title set_copies(const cluster::Cluster& cluster, const std::string& name, std::size_t copies) {
  std::vector<ServerId> told;
  return ingest::set_copies(connect_to(cluster), name, copies, [&](const auto& servers) {
    if (std::exchange(told, servers) == servers) return;
    fmt::print(stderr, "Waiting for a copy on");
    for (const ServerId server : servers) fmt::print(stderr, " server:{}", raw(server));
    fmt::print(stderr, "\n");
  });
}

Title set_labels(store::Catalog& catalog, const std::string& name,
                 const std::vector<std::string>& labels) {
  const std::vector<std::string> tidy = store::Catalog::tidy_labels(labels);
  return catalog.amend(name, [&](store::Film& film) { ingest::relabel(film, tidy); }).title();
}

Title set_protection(store::Catalog& catalog, const std::string& name,
                     const std::optional<Protection>& protection) {
  return catalog.amend(name, [&](store::Film& film) { ingest::set_protection(film, protection); })
      .title();
}

Title set_metadata(store::Catalog& catalog, const std::string& name,
                   const std::filesystem::path& sidecar, const std::string& zone,
                   const ingest::ProtectionOrder& order) {
  const ingest::GuideEntry guide(ingest::read_sidecar(sidecar), {}, zone);
  std::vector<std::string> notes;
  const auto apply = [&](store::Film& film) {
    notes = ingest::apply_terms(guide, order, ingest::Occasion::kDescription, film);
  };
  Title title = catalog.amend(name, apply, guide.poster()).title();
  for (const std::string& note : notes) fmt::print(stderr, "{}: {}\n", title.name, note);
  return title;
}

// Enough of the directory to show these titles' copies, which spares reading all the others.
Directory directory_of(const std::vector<Title>& titles, store::Catalog& catalog) {
  Directory directory = catalog.read_servers();
  for (const Title& title : titles) {
    directory.put(title);
    for (const Title& rendition : renditions_of(title)) directory.put(rendition);
  }
  return directory;
}

// A name stands for its film's last edition. If several films have the name, it takes an id.
Title unretire(const cluster::Cluster& cluster, store::Catalog& catalog,
               const std::string& name_or_id, bool keep_places) {
  const Directory directory = catalog.read();
  const std::vector<const Title*> titles = upkeep::find_retired_by(directory, name_or_id);
  if (titles.empty()) throw Error("no retired title is named '{}'", name_or_id);
  Title title = catalog.unretire(*titles.front(), [&](FilmKey film) {
    return !keep_places &&
           store::Subscribers(cluster::store_config(cluster)).anybody_has_place(film);
  });
  if (title.window == store::Film::kClosedUntilDescribed) {
    fmt::print(
        stderr,
        "Its editions had different rights, so it stays closed until `kvod titles describe`\n");
  }
  return title;
}

const CLI::Option* add_keep_places(CLI::App& command) {
  return command.add_option("--places", "Leave viewers' places at their times, in another length")
      ->check(CLI::IsMember({"keep"}));
}

std::shared_ptr<ingest::Batch::Options> add_answers_to_a_package(CLI::App& command) {
  auto answer = std::make_shared<ingest::Batch::Options>();
  command.add_flag("--clear", answer->clear, "Leave unprotected what asks for protection");
  command.add_flag("--protect", answer->protect, "Give it to apps only encrypted")
      ->excludes("--clear");
  return answer;
}

// Shows the titles that were changed, or else all.
void show_titles(const cluster::Cluster& cluster, store::Catalog& catalog,
                 const std::optional<std::vector<Title>>& changed, bool are_purged, bool as_json) {
  const Directory directory =
      !changed ? catalog.read()
               : directory_of(are_purged ? std::vector<Title>() : *changed, catalog);
  const std::vector<Title> listed = changed ? *changed : list_by_name(directory);
  const CopyReports reports(cluster, catalog, directory);
  as_json ? print_titles_json(listed, reports, cluster.budgets.bitrate_kbps)
          : print_table(listed, reports);
}

// Returns why the protection cannot be relied on yet, if so.
std::vector<std::string> await_protection(const cluster::Cluster& cluster, TitleId title) {
  const auto [unreached, holds] = upkeep::await_protection(cluster, title);
  const std::string news =
      fmt::format("the protection is stored, but has not reached {}", fmt::join(unreached, ", "));
  if (!holds) {
    return {news + ", which can give the film in the clear until they have read the store"};
  }
  if (!unreached.empty()) {
    fmt::print(stderr, "kvod: {}, which refuses the film to apps until it has read the store\n",
               news);
  }
  return {};
}

}  // namespace

void add_titles(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("titles", "List the catalog, or change a title");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.require_subcommand(0, 1)->fallthrough();
  command.add_subcommand("list", "List every title (the default)");
  CLI::App* retire =
      command.add_subcommand("retire", "Take no new sessions; those watching may finish");
  const CLI::Option* name = retire->add_option("name", "The title's name")->required();
  CLI::App* back = command.add_subcommand("unretire", "Put a retired title back on view");
  const CLI::Option* retired = back->add_option("name", "The title's name or id")->required();
  const CLI::Option* keep_places = add_keep_places(*back);
  CLI::App* rename = command.add_subcommand("rename", "Give a title another name");
  const CLI::Option* old_name = rename->add_option("name", "The title's name")->required();
  const CLI::Option* new_name = rename->add_option("new-name", "Its new one")->required();
  CLI::App* label =
      command.add_subcommand("label", "Set the labels by which tokens may name a title");
  const CLI::Option* labelled = label->add_option("name", "The title's name")->required();
  const auto labels = std::make_shared<std::vector<std::string>>();
  label->add_option("labels", *labels, "All of them; give none to take them away");
  CLI::App* guide = command.add_subcommand(
      "describe", "Take a title's licence window, poster and so on from a sidecar");
  const CLI::Option* described = guide->add_option("name", "The title's name")->required();
  const CLI::Option* sidecar =
      guide->add_option("sidecar", "A TOML file, or an ADI package's XML")->required();
  const auto answer = add_answers_to_a_package(*guide);
  CLI::App* protect = command.add_subcommand("protect", "Give a title new content keys");
  const CLI::Option* to_protect = protect->add_option("name", "The title's name")->required();
  const auto keys = std::make_shared<ingest::KeyOrder>();
  add_key_options(*protect, *keys);
  CLI::App* unprotect = command.add_subcommand("unprotect", "Let apps have a title in the clear");
  const CLI::Option* to_clear = unprotect->add_option("name", "The title's name")->required();
  CLI::App* copies =
      command.add_subcommand("copies", "Set the least number of servers that have a title");
  const CLI::Option* copied = copies->add_option("name", "The title's name")->required();
  const CLI::Option* count =
      copies->add_option("count", "At least 3")->required()->check(CLI::Range(0, 1'000'000));
  CLI::App* purge =
      command.add_subcommand("purge", "Erase a retired title that nobody is watching");
  const CLI::Option* purged =
      purge->add_option("name", "The title's name or id (default: every retired title)");
  const CLI::Option* force = purge->add_flag("--force")->description("Even if it is being watched");

  command.callback([=] {
    const cluster::Cluster cluster = load_cluster();
    store::Catalog catalog(cluster::store_config(cluster));
    std::optional<std::vector<Title>> changed;
    std::vector<std::string> refusals;
    if (*retire) {
      changed = {catalog.retire(name->as<std::string>())};
    } else if (*back) {
      changed = {unretire(cluster, catalog, retired->as<std::string>(), keep_places->count() > 0)};
    } else if (*rename) {
      changed = {catalog.rename(old_name->as<std::string>(), new_name->as<std::string>())};
    } else if (*label) {
      changed = {set_labels(catalog, labelled->as<std::string>(), *labels)};
    } else if (*guide) {
      changed = {set_metadata(catalog, described->as<std::string>(), sidecar->as<std::string>(),
                              ingest::zone_of_licences(connect_to(cluster)),
                              answer->protection_order())};
    } else if (*protect) {
      changed = {set_protection(catalog, to_protect->as<std::string>(), keys->fulfil())};
    } else if (*unprotect) {
      changed = {set_protection(catalog, to_clear->as<std::string>(), std::nullopt)};
    } else if (*copies) {
      changed = {set_copies(cluster, copied->as<std::string>(), count->as<std::size_t>())};
    } else if (*purge) {
      // An empty word, as from a variable that is not set, must not mean every title.
      const auto named = *purged ? std::optional(purged->as<std::string>()) : std::nullopt;
      upkeep::Purge done = upkeep::purge(cluster, named, force->as<bool>());
      changed = std::move(done.erased);
      refusals = std::move(done.refusals);
    }
    if ((*protect || *guide) && changed->front().protection) {
      refusals = await_protection(cluster, changed->front().id);
    }
    show_titles(cluster, catalog, changed, purge->parsed(), json->count() > 0);
    for (const std::string& refusal : refusals) fmt::print(stderr, "kvod: {}\n", refusal);
    if (!refusals.empty()) throw CLI::RuntimeError(1);
  });
}

}  // namespace kvod::commands
