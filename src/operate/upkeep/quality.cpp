#include "operate/upkeep/quality.h"

#include <fmt/core.h>

#include <cmath>
#include <map>

namespace kvod::upkeep {
namespace {

using Json = nlohmann::json;

// Of one hub or one service group.
class Sums {
 public:
  // The figures are in the form of a node's entry for a service group.
  void add(const Json& figures) {
    streams_ += figures.value("streams", 0.0);
    for (auto& [key, count] : counts_) count += figures.value(key, std::uint64_t{0});
    if (!figures.contains("starts")) return;  // a node that has yet to be upgraded
    const Json& starts = figures.at("starts");
    for (std::size_t at = 0; at < starts.at("counts").size(); ++at) {
      const std::uint64_t count = starts.at("counts").at(at);
      starts_by_bound_[starts.at("bounds_s").at(at)] += count;
      starts_ += count;
    }
    starting_s_ += starts.at("sum_s").get<double>();
  }

  Json to_json() const {
    Json json = counts_;
    json["streams"] = streams_;
    json["budget_streams"] = budget_streams;
    json["start_ms"] = {
        {"count", starts_},
        {"mean", starts_ == 0
                     ? Json()
                     : Json(std::round(1000 * starting_s_ / static_cast<double>(starts_)))},
        {"p50", bound_ms(0.5)},
        {"p99", bound_ms(0.99)}};
    return json;
  }

  double budget_streams = 0;

 private:
  // The histogram's least bound that so large a share of the starts were within.
  Json bound_ms(double share) const {
    double within = 0;
    for (const auto& [bound, count] : starts_by_bound_) {
      within += static_cast<double>(count);
      if (count > 0 && within >= share * static_cast<double>(starts_)) return 1000 * bound;
    }
    return {};
  }

  double streams_ = 0;
  std::map<std::string, std::uint64_t> counts_{
      {"sessions", 0}, {"sessions_refused", 0}, {"stalls", 0}, {"gap_frames", 0}};
  std::map<double, std::uint64_t> starts_by_bound_;
  std::uint64_t starts_ = 0;
  double starting_s_ = 0;
};

std::string line_of(const std::string& label, const Json& sums) {
  const Json& start = sums["start_ms"];
  const std::string starts =
      start["count"] == 0 ? ""
                          : fmt::format("; starts take {:.0f} ms, 99% within {:.0f}",
                                        start["mean"].get<double>(), start["p99"].get<double>());
  return fmt::format(
      "{:<20} {} sessions, {:.1f} of {:g} streams; {} refused, {} stalls, {} gap frames{}\n", label,
      sums["sessions"].dump(), sums["streams"].get<double>(), sums["budget_streams"].get<double>(),
      sums["sessions_refused"].dump(), sums["stalls"].dump(), sums["gap_frames"].dump(), starts);
}

}  // namespace

Json quality_of(const std::vector<Json>& nodes) {
  std::map<std::string, Sums> hubs;
  std::map<std::pair<std::string, std::string>, Sums> groups;
  for (const Json& node : nodes) {
    if (node.value("role", "") != "access") continue;
    const std::string hub = node.value("hub", "");
    Json figures = node.at("boxes");
    figures["streams"] = node.at("streams_sent");
    for (const char* key : {"sessions", "sessions_refused"}) figures[key] = node.at(key);
    hubs[hub].add(figures);
    hubs[hub].budget_streams += node.at("budget").at("streams").get<double>();
    const Json its_groups = node.value("service_groups", Json::object());
    for (const auto& [name, group] : its_groups.items()) {
      Sums& sums = groups[{hub, name}];
      sums.add(group);
      sums.budget_streams = group.at("budget_streams");
    }
  }
  Json quality{{"hubs", Json::array()}, {"service_groups", Json::array()}};
  for (const auto& [name, sums] : hubs) quality["hubs"].emplace_back(sums.to_json())["name"] = name;
  for (const auto& [key, sums] : groups) {
    Json& group = quality["service_groups"].emplace_back(sums.to_json());
    group["hub"] = key.first;
    group["name"] = key.second;
  }
  return quality;
}

std::string quality_text(const Json& quality) {
  std::string text;
  for (const Json& hub : quality.value("hubs", Json::array())) {
    const std::string name = hub["name"];
    text += line_of("hub " + name, hub);
    for (const Json& group : quality["service_groups"]) {
      if (group["hub"] == name) text += line_of("  " + group["name"].get<std::string>(), group);
    }
  }
  return text;
}

}  // namespace kvod::upkeep
