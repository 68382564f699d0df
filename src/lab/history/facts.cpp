#include "lab/history/facts.h"

#include "lab/history/json_file.h"

namespace kvod::lab {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterSpec, servers, access_nodes, server_streams,
                                                access_streams, synch_buffer, box_buffer, flash,
                                                hub_size, service_groups, sites, site_room)
}  // namespace kvod::lab

namespace kvod::lab::history {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Facts, scenario, mode, seed, duration, measure_from,
                                                bitrate_kbps, seats, cluster, holders,
                                                has_other_viewers, rates, cores)

Facts facts_of(const Scenario& scenario, std::string mode, const Directory& directory) {
  Facts facts{.scenario = scenario.name,
              .mode = std::move(mode),
              .seed = scenario.seed,
              .duration = scenario.duration,
              .measure_from = scenario.measure_from,
              .bitrate_kbps = static_cast<double>(scenario.catalog.bitrate_kbps),
              .cluster = scenario.cluster};
  for (const AudienceSpec& audience : scenario.audiences) {
    if (audience.arrive.high + 1 < scenario.duration) facts.seats += audience.viewers;
  }
  std::map<ServerId, int> numbers;
  for (const auto& [id, address] : directory.servers) numbers.emplace(id, numbers.size());
  for (const auto& [id, title] : directory.titles()) {
    if (title.rate != kOneStream) facts.rates[title.name] = to_streams(title.rate);
    for (const ServerId server : directory.holders(id)) {
      facts.holders[title.name].push_back(numbers.at(server));
    }
  }
  return facts;
}

void begin_run(const std::filesystem::path& dir, const Facts& facts) {
  create_directories(dir);
  for (const std::filesystem::path& old : files_in(dir / "history", ".jsonl")) remove(old);
  for (const std::filesystem::path& old : files_in(dir / "digests", ".json")) remove(old);
  remove(dir / "report.json");
  remove(dir / "report.html");
  write_text(dir / "facts.json", nlohmann::json(facts).dump());
}

std::optional<Facts> read_facts(const std::filesystem::path& dir) {
  if (!exists(dir / "facts.json")) return std::nullopt;
  const auto given = read_json<nlohmann::json>(dir / "facts.json");
  // The defaults would have the budgets of some other cluster checked.
  for (const char* key : {"cluster", "duration", "bitrate_kbps"}) {
    if (!given.contains(key)) {
      throw UsageError("{} has no \"{}\"", (dir / "facts.json").string(), key);
    }
  }
  return read_json<Facts>(dir / "facts.json");
}

std::vector<std::filesystem::path> files_in(const std::filesystem::path& folder,
                                            std::string_view extension) {
  std::vector<std::filesystem::path> files;
  if (!is_directory(folder)) return files;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == extension) files.push_back(entry.path());
  }
  std::ranges::sort(files);
  return files;
}

}  // namespace kvod::lab::history
