#include "lab/check/checkers.h"

namespace kvod::lab {
namespace {

// Boxes leave a node that has been silent for 160 ms.
constexpr double kLongestTurnMs = 100;

// Empty if `used` is within `budget`, as far as a history's rounding can tell.
std::optional<std::string> excess(std::string_view who, double used, double budget,
                                  std::string_view unit) {
  if (used <= budget + 0.001) return std::nullopt;
  return fmt::format("{} had {:.2f} {}, over its {:.6g}", who, used, unit, budget);
}

}  // namespace

void check_budget(const history::Session& session, const history::Facts& facts,
                  Findings& findings) {
  if (!session.box) return;
  const Seconds memory = session.box->memory.value_or(facts.cluster.box_buffer);
  if (const auto what = excess("the box", session.box->buffer, memory, "s of film")) {
    findings.broken(Promise::kBudget, session.ended_at, {}, *what);
  }
}

void check_budget(const history::Usage& usage, const history::Facts& facts, Verdict& verdict) {
  const bool server = usage.node.role == Role::kServer;
  if (!server && usage.node.role != Role::kAccess) return;
  verdict.mark_checked(Promise::kBudget);
  const ClusterSpec& cluster = facts.cluster;
  const std::string who = usage.node.to_string();
  for (const std::optional<std::string>& what :
       {excess(who, usage.streams, server ? cluster.server_streams : cluster.access_streams,
               "streams"),
        excess(who, server ? usage.reserved.value_or(0) : 0, cluster.server_streams,
               "streams reserved"),
        excess(who, usage.turn_ms, kLongestTurnMs, "ms of work in one turn"),
        excess(who, server ? 0 : usage.buffer, cluster.synch_buffer, "s of film")}) {
    if (what) verdict.add({Promise::kBudget, usage.t, {}, {}, *what});
  }
}

void check_budget(const history::ServiceGroupLoad& load, const history::Facts& facts,
                  Verdict& verdict) {
  const std::vector<double>& budgets = facts.cluster.service_groups;
  const double budget = load.group < std::ssize(budgets) ? budgets[load.group] : 0;
  const std::string who = fmt::format("service group {}", load.group);
  if (const auto what = excess(who, load.streams, budget, "streams")) {
    verdict.add({Promise::kBudget, load.t, {}, {}, *what});
  }
}

}  // namespace kvod::lab
