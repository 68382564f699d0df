#include "lab/report/html.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "lab/history/outage.h"
#include "lab/report/chart.h"
#include "lab/report/highlights.h"

namespace kvod::lab {
namespace {

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; --ink: #1c2430; --soft: #647083; --line: #dfe4ec; --card: #fff;
  --page: #f4f6f9; --good: #14804a; --bad: #c62f3e }
@media (prefers-color-scheme: dark) { :root { --ink: #e6eaf0; --soft: #98a3b3; --line: #323b49;
  --card: #1b222d; --page: #12171f; --good: #4cc38a; --bad: #ff6b78 } }
body { font: 15px/1.45 system-ui, sans-serif; color: var(--ink); background: var(--page);
  max-width: 1000px; margin: 32px auto; padding: 0 16px }
h1 { margin: 0 } h2 { font-size: 16px; margin: 0 0 6px } p, small, th { color: var(--soft) }
figure, .tiles div { background: var(--card); border: 1px solid var(--line); border-radius: 8px;
  margin: 14px 0; padding: 14px 16px }
.tiles { display: grid; grid-template-columns: repeat(auto-fill, minmax(220px, 1fr)); gap: 14px }
.tiles div { margin: 0 } .tiles b { display: block; font-size: 26px }
pre { white-space: pre-wrap; margin: 0; font: inherit } .good { color: var(--good) }
.bad { color: var(--bad) } table { width: 100%; border-collapse: collapse }
td, th { text-align: right; padding: 5px 8px; border-bottom: 1px solid var(--line);
  font-variant-numeric: tabular-nums } td:first-child, th:first-child { text-align: left }
svg text { font-size: 12px; fill: var(--soft); text-anchor: middle } svg .end { text-anchor: end }
.grid { stroke: var(--line) } .band { fill: #8893a5; opacity: .1 }
.fault { fill: var(--bad); opacity: .16 } circle { fill: currentColor }
polyline { fill: none; stroke: currentColor; stroke-width: 1.5; stroke-linejoin: round }
.c0 polyline { stroke-width: 3 } ul { margin: 4px 0 0; padding: 0; font-size: 13px }
li { display: inline-block; margin-right: 18px }
li i { display: inline-block; width: 16px; height: 3px; margin: 0 6px 3px 0; background: currentColor }
.c0 { color: #1f6feb } .c1 { color: #8893a5 } .c2 { color: #e8833a } .c3 { color: #c62f3e }
.c4 { color: #9a5cd0 } .c5 { color: #b8960c } .c6 { color: #1a9e8f } .c7 { color: #d46aa8 }
.c8 { color: #5a9e32 } .c9 { color: #8a5a2b }
)";

// Draws series against the run's clock, with the warm-up and the faults shaded.
class TimeChart {
 public:
  TimeChart(const Report& report, std::string title)
      : duration_(report.facts.duration), unit_(duration_ > 900 ? 60 : 1) {
    chart_.title = std::move(title);
    chart_.x_label = fmt::format("{} (grey: not measured{})", unit_ > 1 ? "minutes" : "seconds",
                                 report.faults.empty() ? "" : "; red: a fault");
    chart_.bands.push_back({0, report.facts.measure_from / unit_, "not measured"});
    for (const history::Outage& outage : history::outages_of(report.faults)) {
      chart_.bands.push_back({outage.from / unit_, std::min(outage.until, duration_) / unit_,
                              outage.kind + " " + outage.target.to_string(), true});
    }
  }

  void add(std::string label, const Series& series) {
    constexpr double kMostPoints = 400;
    const Seconds step = std::ceil(duration_ / kMostPoints);
    Chart::Curve& curve = chart_.curves.emplace_back(std::move(label));
    if (series.values.empty()) return;
    for (const double mean : series.means(step, duration_)) {
      const Seconds middle = (static_cast<double>(curve.points.size()) + 0.5) * step;
      curve.points.push_back({std::min(middle, duration_) / unit_, mean});
    }
  }

  std::string html() const { return chart_.html(); }

 private:
  Seconds duration_;
  Seconds unit_;
  Chart chart_;
};

std::string streams_chart(const Report& report) {
  TimeChart chart(report, "Server streams over time");
  chart.add("kvod", report.tally.server_streams);
  chart.add("Viewers", report.tally.viewers);
  chart.add("kvod's interaction streams", report.tally.interaction_streams);
  for (const Baseline& baseline : report.baselines) {
    chart.add(baseline.label, baseline.server_streams);
  }
  return chart.html();
}

std::string plant_chart(const Report& report) {
  TimeChart chart(report, "Streams from access nodes to boxes");
  chart.add("Plant streams", report.tally.plant_streams);
  chart.add("Viewers", report.tally.viewers);
  chart.add("Parity and repair", report.tally.plant_repair_streams);
  return chart.html();
}

std::string sizing_chart(const Report& report) {
  const double gib_per_second = bytes_per_s(report.facts.bitrate_kbps) / (1 << 30);
  Chart chart{"Server streams by size of synch buffer and flash", "GiB for each access node", true};
  for (const SizingPoint& point : report.sizing) {
    std::size_t curve = 0;
    const auto add = [&](const std::string& label, const Purchase& purchase) {
      if (curve == chart.curves.size()) chart.curves.push_back({label});
      chart.curves[curve++].points.push_back({(point.synch_buffer + point.flash) * gib_per_second,
                                              purchase.server_streams,
                                              fmt::format("{} servers", purchase.servers)});
    };
    add("Busiest minute, and servers to buy", point.purchase);
    for (const SizingPoint::Cache& cache : point.caches) add(cache.label, cache.purchase);
  }
  for (Chart::Curve& curve : chart.curves) std::ranges::sort(curve.points, {}, &Chart::Point::x);
  return chart.html();
}

std::string latency_chart(const Tally& tally) {
  constexpr int kSteps = 500;
  Chart chart{"Percent answered within a time", "milliseconds", true};
  for (const auto& [label, ms] : {std::pair{"Controls", &tally.control_ms},
                                  {"Starts", &tally.start_ms},
                                  {"Saves", &tally.save_ms}}) {
    Chart::Curve& curve = chart.curves.emplace_back(label);
    for (int step = 0; ms->count > 0 && step <= kSteps; ++step) {
      const double share = static_cast<double>(step) / kSteps;
      curve.points.push_back({std::max(1.0, ms->quantile(share)), 100 * share});
    }
  }
  return chart.html();
}

std::string baselines_table(const Report& report) {
  if (report.baselines.empty()) return {};
  const double ours = report.busiest_minute(report.tally.server_streams);
  std::string rows;
  const auto add_row = [&](std::string_view label, const Series& series) {
    const double busiest = report.busiest_minute(series);
    rows += fmt::format("<tr><td>{}<td>{}<td>{}<td>{:.2f}", escape_html(label), readable(busiest),
                        readable(report.mean(series)), ours > 0 ? busiest / ours : 0);
  };
  add_row("kvod", report.tally.server_streams);
  for (const Baseline& baseline : report.baselines) {
    add_row(baseline.label, baseline.server_streams);
  }
  return "<figure><h2>The same audience and memory under other designs</h2><table><tr><th>Design"
         "<th>Busiest minute<th>Mean<th>Times kvod" +
         rows +
         "</table><small>Only kvod is charged for lead, parity, repair and failures. The ideal "
         "groupings are lower bounds, not designs.</small></figure>\n";
}

}  // namespace

std::string report_html(const Report& report) {
  std::string page = fmt::format(
      R"(<!DOCTYPE html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>{0} - kvod</title><style>{1}</style>
<h1>{0}</h1><p>{2}. {3} servers and {4} access nodes.</p>
<figure><pre class="{5}">{6}</pre></figure><div class="tiles">)",
      escape_html(report.facts.scenario), kStyle, escape_html(describe_run(report.facts)),
      report.facts.cluster.servers, report.facts.cluster.access_nodes,
      report.verdict.passed() ? "good" : "bad", escape_html(report.verdict.to_string()));
  for (const Highlight& one : highlights(report)) {
    page +=
        fmt::format("<div>{}<b>{}</b><small>{}</small></div>", one.label, one.value, one.detail);
  }
  return page + "</div>\n" + streams_chart(report) + baselines_table(report) +
         sizing_chart(report) + latency_chart(report.tally) + plant_chart(report) + "</html>";
}

}  // namespace kvod::lab
