#include "lab/scenario/scenario.h"

#include <limits>

#include "base/core/error.h"
#include "lab/scenario/sections.h"
#include "lab/scenario/service_group_map.h"
#include "lab/scenario/settings.h"

namespace kvod::lab {
namespace {

using config::Table;

constexpr int kMostNodes = 1000;  // of each role
constexpr int kMostTitles = 1'000'000;
constexpr int kMostEvenings = 366;
constexpr int kFridayTitles = 6000;
constexpr int kLeastFps = 6;  // or a block of 12 frames would be longer than a box's lead

ClusterSpec read_cluster(Table table) {
  constexpr int kMostStoreGroups = 64;
  const ClusterSpec friday;
  ClusterSpec cluster{
      .servers = static_cast<int>(table.integer("servers", 1, kMostNodes, friday.servers)),
      .access_nodes =
          static_cast<int>(table.integer("access_nodes", 1, kMostNodes, friday.access_nodes)),
      .server_streams = table.number("server_streams", 1, 1e6, friday.server_streams),
      .access_streams = table.number("access_streams", 1, 1e6, friday.access_streams),
      .synch_buffer = table.number("synch_buffer_s", 1, 1e9, friday.synch_buffer),
      .box_buffer =
          table.number("box_buffer_s", kLeastBoxBuffer, kMostBoxBuffer, friday.box_buffer),
      .flash = table.number("flash_s", 0, 1e10, friday.flash),
  };
  cluster.service_groups = table.numbers("service_groups", 1, 1e6);
  if (table.has("lanes")) cluster.lanes = static_cast<int>(table.integer("lanes", 0, 64));
  if (table.has("cpu_speed")) cluster.cpu_speed = table.number("cpu_speed", 0.001, 1000);
  if (table.has("hub_size")) {
    cluster.hub_size = static_cast<int>(table.integer("hub_size", 1, kMostNodes));
  }
  cluster.store_groups = static_cast<int>(table.integer("store_groups", 1, kMostStoreGroups, 1));
  if (table.has("sites")) {
    cluster.sites = static_cast<int>(table.integer("sites", 1, cluster.servers));
  }
  cluster.site_room = table.boolean("site_room", cluster.site_room);
  table.finish();
  return cluster;
}

PastSpec read_past(Table table) {
  const PastSpec past{.evenings = static_cast<int>(table.integer("evenings", 0, kMostEvenings, 0)),
                      .new_titles = table.number("new_titles", 0, 1, 0),
                      .forecast_error = table.number("forecast_error", 1, 1000, 0)};
  table.finish();
  return past;
}

void read_live(Table table, Scenario& scenario) {
  constexpr Seconds kOldest = -1e6;
  constexpr Seconds kYoungest = -10;  // so that there is something to play from the run's start
  const auto rank = static_cast<int>(table.integer("rank", 1, scenario.catalog.titles));
  if (rank <= std::ssize(scenario.films)) table.reject("rank", "is that of a file");
  const Date since = to_date(table.number("began_s", kOldest, kYoungest));
  if (!scenario.catalog.live_since.emplace(rank, since).second) {
    table.reject("rank", "is given twice");
  }
  table.finish();
}

void read_catalog(Table table, const std::filesystem::path& folder, Scenario& scenario) {
  media::CatalogSpec& catalog = scenario.catalog;
  catalog.seed = scenario.seed;
  catalog.titles = static_cast<int>(table.integer("titles", 1, kMostTitles, kFridayTitles));
  std::tie(catalog.shortest, catalog.longest) =
      table.range("length_s", 1, kLongestRun, {{catalog.shortest, catalog.longest}});
  catalog.bitrate_kbps =
      static_cast<int>(table.integer("bitrate_kbps", 1, 1'000'000, catalog.bitrate_kbps));
  catalog.fps = static_cast<int>(table.integer("fps", kLeastFps, 1000, catalog.fps));
  catalog.rates =
      table.numbers("rates", media::CatalogSpec::kLeastRate, media::CatalogSpec::kMostRate);
  catalog.borrow = table.number("borrow_s", 0, media::CatalogSpec::kMostBorrowed, 0);
  constexpr int kFewest = Title::kUsualCopies;
  catalog.copies = table.integers("copies", kFewest, std::max(kFewest, scenario.cluster.servers));
  if (std::ssize(catalog.copies) > catalog.titles) {
    table.reject("copies", "there are more of them than titles");
  }
  for (const std::string& file : table.texts("files")) {
    // Beside the scenario if it is there, and otherwise from the current folder.
    const std::filesystem::path beside = folder / file;
    scenario.films.push_back(exists(beside) ? beside : std::filesystem::path(file));
    if (!is_regular_file(scenario.films.back())) table.reject("files", "cannot find " + file);
  }
  if (std::cmp_greater(scenario.films.size(), catalog.titles)) {
    table.reject("files", "there are more of them than titles");
  }
  for (Table& live : table.tables("live")) read_live(std::move(live), scenario);
  table.finish();

  media::CatalogSpec no_titles = catalog;
  no_titles.titles = 0;
  const media::GeneratedCatalog refuses_impossible_rates(no_titles);
}

NetworkSpec read_network(Table table) {
  const Table core = table.table("core");
  if (core.has("queue_kb")) core.reject("queue_kb", "a node's queue follows from its budget");
  if (core.has("line_streams")) {
    core.reject("line_streams", "a node's link follows from its budget");
  }
  const NetworkSpec network{
      line::read_impairment(core, {.loss = 0.001, .delay_ms = 1}),
      line::read_impairment(table.table("plant"), {.loss = 0.01, .delay_ms = 8})};
  table.finish();
  return network;
}

void require_room_for_a_lead(const Table& table, const Scenario& scenario) {
  for (const AudienceSpec& audience : scenario.audiences) {
    const Seconds memory = scenario.box_buffer_of(audience);
    for (const double rate : scenario.catalog.rates) {
      if (memory >= kLeastBoxBuffer * rate) continue;
      table.reject("catalog.rates",
                   fmt::format("a title of {} streams needs a box_buffer_s of {}, not {}", rate,
                               kLeastBoxBuffer * rate, memory));
    }
  }
}

Scenario read_scenario(toml::table document, const std::vector<std::string>& settings,
                       const std::filesystem::path& file) {
  for (const std::string& setting : settings) apply_setting(document, setting);
  Table table(document);
  Scenario scenario;
  scenario.name = table.text("name", file.stem().string());
  scenario.seed = table.integer("seed", 0, std::numeric_limits<std::int64_t>::max(), 1);
  scenario.duration = table.number("duration_s", 1, kLongestRun);
  scenario.measure_from = table.number("measure_from_s", 0, kLongestRun, 0);
  if (scenario.measure_from + 1 > scenario.duration) {
    table.reject("measure_from_s", fmt::format("must be at least 1 under duration_s, which is {}",
                                               scenario.duration));
  }
  scenario.cluster = read_cluster(table.table("cluster"));
  if (table.has("history")) scenario.past = read_past(table.table("history"));
  read_catalog(table.table("catalog"), file.parent_path(), scenario);
  scenario.network = read_network(table.table("network"));
  for (Table& audience : table.tables("audience")) {
    scenario.audiences.push_back(read_audience(std::move(audience), scenario));
  }
  require_room_for_a_lead(table, scenario);
  const ServiceGroupMap refuses_groups_across_hubs(scenario);
  for (Table& event : table.tables("event")) {
    scenario.events.push_back(read_event(std::move(event), scenario));
  }
  for (Table& fault : table.tables("fault")) {
    std::ranges::move(read_fault(std::move(fault), scenario), std::back_inserter(scenario.faults));
  }
  table.finish();
  if (scenario.audiences.empty()) table.reject("audience", "at least one is required");
  return scenario;
}

}  // namespace

std::optional<int> ClusterSpec::site_of(NodeName node) const {
  if (sites == 0 || (node.role != Role::kServer && node.role != Role::kStore)) return std::nullopt;
  return node.index % sites;
}

std::vector<NodeName> ClusterSpec::nodes_of_site(int site) const {
  std::vector<NodeName> nodes;
  for (const auto& [role, count] :
       {std::pair{Role::kServer, servers}, {Role::kStore, kStoreMembers}}) {
    for (int index = 0; index < count; ++index) {
      if (site_of({role, index}) == site) nodes.push_back({role, index});
    }
  }
  return nodes;
}

Directory ClusterSpec::directory() const {
  Directory result;
  result.site_room = site_room;
  for (int index = 0; index < servers; ++index) {
    result.servers[ServerId(index)] = {};
    if (const std::optional<int> site = site_of({Role::kServer, index})) {
      result.sites[ServerId(index)] = std::to_string(*site);
    }
  }
  return result;
}

Scenario load_scenario(const std::filesystem::path& file,
                       const std::vector<std::string>& settings) {
  return read_scenario(config::parse_file(file), settings, file);
}

Scenario parse_scenario(std::string_view text, const std::vector<std::string>& settings) {
  return read_scenario(config::parse(text, "scenario"), settings, "scenario");
}

void refuse_history(const Scenario& scenario) {
  if (scenario.cluster.flash == 0 || !scenario.past || scenario.past->evenings == 0) return;
  throw UsageError("history.evenings: only plan, simulate and run can fill the flash beforehand");
}

}  // namespace kvod::lab
