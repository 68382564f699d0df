#include "lab/report/targets.h"

#include <algorithm>
#include <limits>

#include "base/config/table.h"
#include "lab/history/json_file.h"

namespace kvod::lab {
namespace {

using nlohmann::json;

constexpr double kNoLimit = std::numeric_limits<double>::infinity();

// Null if the figure is, or the group that it belongs to.
json find_figure(const json& report, std::string key, const config::Table& section) {
  const std::string dotted = key;
  std::ranges::replace(key, '.', '/');
  const json::json_pointer path("/" + key);
  if (report.contains(path)) return report.at(path);
  const json::json_pointer group = path.parent_pointer();
  if (!report.contains(group) || !report.at(group).is_null()) {
    section.reject(dotted, "report.json has no such figure");
  }
  return nullptr;
}

const toml::table& find_section(const toml::table& document, const std::filesystem::path& file,
                                const std::string& name) {
  const toml::table* keys = document[name].as_table();
  if (keys == nullptr) throw UsageError("{} has no section [{}]", file.string(), name);
  return *keys;
}

}  // namespace

void require_targets(const std::filesystem::path& targets_file, const std::string& scenario) {
  find_section(config::parse_file(targets_file), targets_file, scenario);
}

TargetResults compare_with_targets(const std::filesystem::path& dir,
                                   const std::filesystem::path& targets_file) {
  const auto report = read_json<json>(dir / "report.json");
  const toml::table document = config::parse_file(targets_file);
  const std::string name = report.value("name", "");
  const toml::table& keys = find_section(document, targets_file, name);

  config::Table section(keys, name);
  TargetResults results;
  for (const auto& [key, value] : keys) {
    if (key == "mode") continue;
    config::Table limits = section.table(key);
    const double least = limits.number("min", -kNoLimit, kNoLimit, -kNoLimit);
    const double most = limits.number("max", -kNoLimit, kNoLimit, kNoLimit);
    limits.finish();
    const json figure = find_figure(report, std::string(key.str()), section);
    const bool met = figure.is_number() && figure >= least && figure <= most;
    results.met = results.met && met;
    if (!met) results.missed.emplace_back(key.str());
    results.text +=
        fmt::format("  {:<7}{:<31}{:>12}", met ? "met" : "MISSED", key.str(), figure.dump());
    if (limits.has("min")) results.text += fmt::format("  at least {}", least);
    if (limits.has("max")) results.text += fmt::format("  at most {}", most);
    results.text += "\n";
  }
  results.text += results.met ? "Targets met" : "Targets MISSED";
  const std::string mode = report.value("mode", "");
  const std::string meant_for = section.text("mode", mode);
  results.text += meant_for == mode ? ".\n" : fmt::format(" (they are set for {}).\n", meant_for);
  return results;
}

}  // namespace kvod::lab
