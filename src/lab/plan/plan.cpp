#include "lab/plan/plan.h"

#include <fmt/core.h>
#include <tbb/global_control.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "lab/baselines/baselines.h"
#include "lab/past/past.h"
#include "lab/plan/crowd.h"

namespace kvod::lab::plan {
namespace {

constexpr Seconds kNoticeAfter = 0.25;

Audience audience_of(const Scenario& scenario) {
  return {scenario, media::GeneratedCatalog(scenario.catalog).titles()};
}

Directory directory_of(const Audience& audience) {
  Directory directory;
  for (const Title& title : audience.catalog()) directory.put(title);
  for (int index = 0; index < audience.scenario().cluster.servers; ++index) {
    directory.servers[ServerId(index)] = {};
  }
  return directory;
}

// But for a dead drive, policy sees every fault of a node alike: it is gone, and comes back
// knowing nothing. The store is off the playing path, so its faults change nothing here.
class Faults {
 public:
  Faults(const Scenario& scenario, Nodes& nodes, Crowd& crowd, Report& report)
      : nodes_(nodes), crowd_(crowd), report_(report) {
    for (const FaultSpec& fault : scenario.faults) {
      if (fault.role == Role::kStore || fault.from == Role::kStore) continue;
      agenda_.emplace(fault.at, [this, &fault](Seconds now) { strike(fault, now); });
    }
  }

  Seconds deadline() const { return agenda_.empty() ? kForever : agenda_.begin()->first; }
  void advance(Seconds now) { agenda_.extract(agenda_.begin()).mapped()(now); }

 private:
  void strike(const FaultSpec& fault, Seconds now) {
    const NodeName target{fault.role, fault.index ? *fault.index : nodes_.busiest(fault.role, now)};
    if (!nodes_.is_up(target)) return;
    const std::string kind(name_of(fault.kind));
    report_.faults.push_back({now, false, kind, target, fault.from});
    const Seconds over = now + std::max(fault.lasts, 2 * kNoticeAfter);
    if (fault.kind == FaultKind::kFlash ||
        (fault.kind == FaultKind::kWipe && target.role == Role::kAccess)) {
      nodes_.lose_drive(target.index, now);
      agenda_.emplace(over, [this, target](Seconds at) { nodes_.replace_drive(target.index, at); });
    }
    if (fault.kind == FaultKind::kFlash) {
      crowd_.leave_drive(nodes_, target.index, now);
      agenda_.emplace(over, [this, target, kind](Seconds at) {
        report_.faults.push_back({at, true, kind, target});
      });
      return;
    }
    nodes_.stop(target, now);
    agenda_.emplace(now + kNoticeAfter, [this, target](Seconds at) {
      nodes_.notice_stopped(target, at);
      if (target.role == Role::kAccess) crowd_.evacuate(nodes_, target.index, at);
    });
    agenda_.emplace(over, [this, target, kind](Seconds at) {
      report_.faults.push_back({at, true, kind, target});
      nodes_.start(target, at);
      if (target.role == Role::kAccess) crowd_.call_home(target.index, at);
    });
  }

  Nodes& nodes_;
  Crowd& crowd_;
  Report& report_;
  std::multimap<Seconds, std::function<void(Seconds)>> agenda_;
};

std::optional<SizingPoint> size_for(Scenario scenario, Seconds synch_buffer, int threads) {
  // With budgets too wide to refuse anyone, the plan shows what the audience would take.
  constexpr double kAmple = 100;
  const double server_streams = scenario.cluster.server_streams;
  scenario.cluster.synch_buffer = synch_buffer;
  scenario.cluster.server_streams *= kAmple;
  scenario.faults.clear();
  const Report report = plan(scenario, threads);
  if (report.tally.sessions_refused > 0) {
    fmt::print(stderr,
               "synch_buffer_s = {} is left out of the sweep: the access nodes refuse viewers, "
               "however many servers there are. Give them more buffer or more access_streams.\n",
               synch_buffer);
    return std::nullopt;
  }
  const double reserved = report.counters.at("server_reserved_total_max");
  const auto admits = [&](int servers) {
    return sharing::server_ceiling({server_streams, servers}) * servers;
  };
  int servers = 2;
  while (admits(servers) < reserved) ++servers;
  return SizingPoint{synch_buffer, report.busiest_minute(report.tally.server_streams), servers};
}

}  // namespace

Report plan(const Scenario& scenario, int threads) {
  const tbb::global_control limit(tbb::global_control::max_allowed_parallelism, threads);
  const Audience audience = audience_of(scenario);
  const Directory directory = directory_of(audience);
  Report report{
      .facts = history::facts_of(scenario, "plan", directory),
      .tally = {.measure_from = scenario.measure_from, .measure_until = scenario.duration}};
  report.verdict.mark_checked(Promise::kRefusal);
  report.verdict.mark_checked(Promise::kBudget);

  Nodes nodes(scenario, directory, learn_the_past(audience));
  Crowd crowd(audience, report);
  Faults faults(scenario, nodes, crowd, report);
  for (std::int64_t turn = 0; turn * Nodes::kTurn < scenario.duration; ++turn) {
    const Seconds now = turn * Nodes::kTurn;
    if (now == std::floor(now)) {
      nodes.sample(now);
      crowd.sample(now);
    }
    while (faults.deadline() <= now) faults.advance(now);
    while (crowd.deadline() < now + Nodes::kTurn) crowd.advance(nodes);
    for (const Answer& answer : nodes.run_turn(now + Nodes::kTurn)) crowd.hear(answer);
  }
  crowd.finish(nodes, scenario.duration);
  nodes.report(report);
  return report;
}

std::vector<Baseline> plan_baselines(const Scenario& scenario) {
  return compute_baselines(audience_of(scenario));
}

std::vector<SizingPoint> sweep(const Scenario& scenario, const std::vector<Seconds>& synch_buffers,
                               int threads) {
  std::vector<SizingPoint> points;
  points.reserve(synch_buffers.size());
  for (const Seconds size : synch_buffers) {
    if (const auto point = size_for(scenario, size, threads)) points.push_back(*point);
  }
  return points;
}

}  // namespace kvod::lab::plan
