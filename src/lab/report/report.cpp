#include "lab/report/report.h"

#include <algorithm>
#include <cmath>

#include "lab/history/outage.h"
#include "lab/report/highlights.h"
#include "lab/report/html.h"
#include "lab/report/report_json.h"

namespace kvod::lab {
namespace {

// A node that is back has forgotten its sessions, so their boxes may still be leaving.
constexpr Seconds kMovesAfterHealing = 5;

// Under any other fault the node goes on serving, and its viewers need not move.
bool stops_an_access_node(const history::Outage& outage) {
  using enum FaultKind;
  const auto is_its_kind = [&](FaultKind kind) { return outage.kind == name_of(kind); };
  return outage.target.role == Role::kAccess && outage.cut_from != Role::kStore &&
         std::ranges::any_of(std::array{kKill, kPause, kCut, kWipe}, is_its_kind);
}

}  // namespace

// Minutes are those of server_streams_by_minute. Only whole measured ones count, if there are any.
double Report::busiest_minute(const Series& series) const {
  constexpr Seconds kMinute = 60;
  std::optional<double> busiest;
  for (int minute = static_cast<int>(std::ceil(facts.measure_from / kMinute));
       (minute + 1) * kMinute <= facts.duration; ++minute) {
    busiest = std::max(busiest.value_or(0), series.mean(minute * kMinute, (minute + 1) * kMinute));
  }
  return busiest.value_or(mean(series));
}

Distribution Report::failover_ms() const {
  std::vector<history::Outage> failures = history::outages_of(faults);
  std::erase_if(failures, std::not_fn(stops_an_access_node));
  Distribution ms;
  for (const Departure& departure : tally.departures) {
    const auto cause = std::ranges::find_if(failures, [&](const history::Outage& failure) {
      return failure.target.index == departure.node && departure.arrived <= failure.from &&
             failure.from <= departure.left && departure.left <= failure.until + kMovesAfterHealing;
    });
    if (cause != failures.end() && tally.measures(cause->from)) {
      ms.add((departure.left - cause->from) * 1000);
    }
  }
  return ms;
}

void write_report(const std::filesystem::path& dir, const Report& report) {
  create_directories(dir);
  write_text(dir / "report.json",
             report_json(report).dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  write_text(dir / "report.html", report_html(report));
}

std::string summarize(const Report& report) {
  std::string text = fmt::format("{}: {}\n", report.facts.scenario, describe_run(report.facts));
  for (const Highlight& one : highlights(report)) {
    text += fmt::format("  {:<17}{:>10}  {}\n", one.label, one.value, one.detail);
  }
  if (!report.baselines.empty()) text += "Server streams in the busiest minute, for comparison:\n";
  for (const Baseline& baseline : report.baselines) {
    text += fmt::format("  {:>27}  {}\n", readable(report.busiest_minute(baseline.server_streams)),
                        baseline.label);
  }
  if (!report.sizing.empty()) {
    text += "Servers to buy, with one down, for each synch buffer and flash:\n";
  }
  for (const SizingPoint& point : report.sizing) {
    const auto add = [&](const Purchase& purchase, const std::string& with) {
      text += fmt::format("  {:>27}  {}, for {} streams in the busiest minute; costs {}\n",
                          purchase.servers, with, readable(purchase.server_streams),
                          readable(purchase.cost));
    };
    add(point.purchase,
        fmt::format("with {} s and {} s", readable(point.synch_buffer), readable(point.flash)));
    for (const SizingPoint::Cache& cache : point.caches) add(cache.purchase, "  " + cache.label);
  }
  return text + report.verdict.to_string();
}

}  // namespace kvod::lab
