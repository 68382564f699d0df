#include "lab/plan/plan.h"

#include <tbb/global_control.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "lab/baselines/baselines.h"
#include "lab/past/past.h"
#include "lab/plan/crowd.h"
#include "lab/scenario/replay.h"

namespace kvod::lab::plan {
namespace {

constexpr Seconds kNoticeAfter = 0.25;

Directory directory_of(const Audience& audience) {
  Directory directory = audience.scenario().cluster.directory();
  for (const Title& title : audience.catalog()) directory.put(title);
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

}  // namespace

Audience audience_of(const Scenario& scenario) {
  std::vector<Title> catalog = media::GeneratedCatalog(scenario.catalog).titles();
  for (std::size_t rank = 0; scenario.replay && rank < catalog.size(); ++rank) {
    Timeline& timeline = catalog[rank].timeline;
    timeline.extent.end = timeline.frame_at(scenario.replay->films[rank].length);
  }
  return {scenario, std::move(catalog)};
}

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
  Docket docket;
  Crowd crowd(audience, report, docket);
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
  nodes.report(report, docket);
  docket.judge(report.facts, report.faults, report.verdict);
  return report;
}

std::vector<Baseline> plan_baselines(const Scenario& scenario) {
  return compute_baselines(audience_of(scenario));
}

}  // namespace kvod::lab::plan
