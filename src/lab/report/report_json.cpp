#include "lab/report/report_json.h"

#include <cmath>

namespace kvod::lab {
namespace {

using Json = nlohmann::ordered_json;

double rounded(double value) { return std::round(value * 1000) / 1000; }

Json quantiles(const Distribution& values) {
  const auto at = [&](double share) {
    return values.count == 0 ? Json() : Json(rounded(values.quantile(share)));
  };
  return {{"count", values.count}, {"p50", at(0.5)}, {"p99", at(0.99)}, {"max", at(1)}};
}

// The figures of a series over the measured period; null if nothing was ever added to it.
class Figures {
 public:
  explicit Figures(const Report& report) : report_(report), facts_(report.facts) {}

  Json mean(const Series& series) const {
    return known(series, series.mean(facts_.measure_from, facts_.duration));
  }
  Json peak(const Series& series) const {
    return known(series, series.peak(facts_.measure_from, facts_.duration));
  }
  Json busiest_minute(const Series& series) const {
    return known(series, report_.busiest_minute(series));
  }
  Json by_minute(const Series& series) const {
    Json minutes;
    if (series.values.empty()) return minutes;
    for (const double mean : series.means(60, facts_.duration)) minutes.push_back(rounded(mean));
    return minutes;
  }
  static Json known(const Series& series, double value) {
    return series.values.empty() ? Json() : Json(rounded(value));
  }

 private:
  const Report& report_;
  const history::Facts& facts_;
};

void add_streams(const Report& report, Json& json) {
  const Tally& tally = report.tally;
  const Figures figures(report);
  json["server_streams_mean"] = figures.mean(tally.server_streams);
  json["server_streams_peak"] = figures.peak(tally.server_streams);
  json["server_streams_busiest_minute"] = figures.busiest_minute(tally.server_streams);
  json["server_reserved_peak"] = figures.peak(tally.server_reserved);
  json["interaction_streams_mean"] = figures.mean(tally.interaction_streams);
  json["interaction_streams_peak"] = figures.peak(tally.interaction_streams);
  json["merges"] = tally.merges;
  json["merges_failed"] = tally.merges_failed;
  json["merge_s"] = quantiles(tally.merge_s);
  json["plant_streams_mean"] = figures.mean(tally.plant_streams);
  json["plant_streams_peak"] = figures.peak(tally.plant_streams);
  json["plant_repair_streams_mean"] = figures.mean(tally.plant_repair_streams);
  json["synch_buffer_peak_s"] = Figures::known(tally.plant_streams, tally.synch_buffer_peak);
  json["flash_read_streams_mean"] = figures.mean(tally.flash_read_streams);
  json["flash_written_s"] = Figures::known(tally.flash_read_streams, tally.flash_written);
  json["server_feedback_per_s"] = figures.mean(tally.server_feedback);
  json["access_feedback_per_s"] = figures.mean(tally.access_feedback);
  for (const Role role : {Role::kServer, Role::kAccess, Role::kBoxes, Role::kStore}) {
    json["cpu_cores"][std::string(group_name(role))] = figures.mean(tally.cpu_cores[raw(role)]);
  }
}

void add_multicast(const Report& report, Json& json) {
  const Tally& tally = report.tally;
  const Figures figures(report);
  std::uint64_t most_joins = 0;
  for (const auto& [node, joins] : tally.plant_joins) most_joins = std::max(most_joins, joins);
  const Seconds measured = report.facts.duration - report.facts.measure_from;
  json["multicast_groups_peak"] = {
      {"core", figures.peak(tally.core_groups)},
      {"plant", tally.plant_groups_peak ? Json(rounded(*tally.plant_groups_peak)) : Json()}};
  json["multicast_joins_per_s"] = {
      {"core", figures.mean(tally.core_joins)},
      {"plant", Figures::known(tally.core_joins, static_cast<double>(most_joins) / measured)}};
}

void add_playback(const Report& report, Json& json) {
  const Tally& tally = report.tally;
  const auto from_boxes = [&](Json value) {
    return report.has_boxes() ? std::move(value) : Json();
  };
  json["start_ms"] = quantiles(tally.start_ms);
  json["control_ms"] = quantiles(tally.control_ms);
  json["failover_ms"] = from_boxes(quantiles(report.failover_ms()));
  json["behind_live_ms"] = quantiles(tally.behind_live_ms);
  json["scan_fps_min"] = tally.scan_fps_min ? Json(rounded(*tally.scan_fps_min)) : Json();
  json["frames_presented"] = from_boxes(tally.frames_presented);
  json["verified_share"] = from_boxes(tally.verified_share());
  json["gap_frames"] = from_boxes(tally.gap_frames);
  json["stalls"] = from_boxes(tally.stall_ms.count);
  json["stall_ms_max"] = from_boxes(rounded(tally.stall_ms.max));
  json["interrupted_s"] = from_boxes(rounded(tally.interrupted));
  json["line_overruns"] = from_boxes(tally.line_overruns);
  json["save_ms"] = from_boxes(quantiles(tally.save_ms));
}

Json service_groups_of(const Report& report) {
  auto peaks = report.tally.peak_by_service_group;
  auto refused = report.tally.refused_by_service_group;
  Json groups = Json::array();
  for (int group = 0; group < std::ssize(report.facts.cluster.service_groups); ++group) {
    groups.push_back({{"streams_peak", report.has_boxes() ? Json(rounded(peaks[group])) : Json()},
                      {"sessions_refused", refused[group]}});
  }
  return groups;
}

Json json_of(const Purchase& purchase) {
  return {{"server_streams", rounded(purchase.server_streams)},
          {"servers", purchase.servers},
          {"cost", std::round(purchase.cost)}};
}

Json violations_by_second(const Verdict& verdict) {
  Json json = Json::object();
  for (const auto& [when, count] : verdict.by_second) {
    json[std::string(kPromiseNames.at(raw(when.first)))].push_back({when.second, count});
  }
  return json;
}

}  // namespace

Json verdict_json(const Verdict& verdict) {
  Json json;
  json["passed"] = verdict.passed();
  for (std::size_t promise = 0; promise < kPromiseNames.size(); ++promise) {
    json["violations"][std::string(kPromiseNames[promise])] = verdict.counts[promise];
  }
  Json& examples = json["violation_examples"] = Json::array();
  for (const Violation& example : verdict.examples) examples.push_back(example.to_string());
  return json;
}

Json report_json(const Report& report) {
  const Figures figures(report);
  Json json = {{"name", report.facts.scenario},
               {"mode", report.facts.mode},
               {"seed", report.facts.seed},
               {"duration_s", report.facts.duration},
               {"measure_from_s", report.facts.measure_from},
               {"bitrate_kbps", report.facts.bitrate_kbps},
               {"viewers_mean", rounded(report.mean(report.tally.viewers))},
               {"sessions_refused", report.tally.sessions_refused},
               {"moves", report.tally.moves}};
  add_streams(report, json);
  json["service_groups"] = service_groups_of(report);
  add_multicast(report, json);
  add_playback(report, json);
  json.update(verdict_json(report.verdict));
  json["violations_by_second"] = violations_by_second(report.verdict);
  for (const Baseline& baseline : report.baselines) {
    json["baselines"][baseline.key] = {
        {"server_streams_mean", figures.mean(baseline.server_streams)},
        {"server_streams_busiest_minute", figures.busiest_minute(baseline.server_streams)}};
  }
  for (const SizingPoint& point : report.sizing) {
    Json& entry = json["sizing"].emplace_back(
        Json{{"synch_buffer_s", point.synch_buffer}, {"flash_s", point.flash}});
    entry.update(json_of(point.purchase));
    for (const SizingPoint::Cache& cache : point.caches) entry[cache.key] = json_of(cache.purchase);
  }
  json["counters"] = report.counters;
  json["server_streams_by_minute"] = figures.by_minute(report.tally.server_streams);
  return json;
}

}  // namespace kvod::lab
