// What the nodes sent and held, sampled each second and summed up at the end.
#include <algorithm>
#include <cmath>

#include "lab/check/checkers.h"
#include "lab/plan/node.h"

namespace kvod::lab::plan {

void Nodes::sample(Seconds now) {
  await_servers();
  const bool measured = now >= scenario_.measure_from;
  double all_reserved = 0;
  for (const auto& server : servers_) {
    history::Usage& usage = server->usage.emplace_back(history::Usage{.reserved = 0});
    if (!server->up) continue;
    const double reserved = usage.reserved.emplace(to_streams(server->policy->load().reserved));
    if (measured) server->most_reserved = std::max(server->most_reserved, reserved);
    all_reserved += reserved;
  }
  if (measured) most_reserved_ = std::max(most_reserved_, all_reserved);
  for (const auto& node : access_) {
    history::Usage& usage = node->usage.emplace_back();
    if (!node->up) continue;
    const sharing::AccessFigures figures = node->policy->figures(to_time(now));
    usage.buffer = to_stream_seconds(figures.buffered);
    usage.merges = figures.merges - node->last.merges;
    usage.merges_failed = figures.merges_failed - node->last.merges_failed;
    usage.merge_times = node->policy->take_merge_times();
    if (figures.longest_turn > node->last.longest_turn) usage.turn_ms = 1000 * figures.longest_turn;
    node->last = figures;
    if (!measured) {
      usage.merge_times = {};
      continue;
    }
    node->most_reserved = std::max(node->most_reserved, to_streams(figures.reserved_streams));
    node->most_feeds = std::max(node->most_feeds, figures.feeds);
  }
  tend_flash(now);
}

void Nodes::report(Report& report, Docket& docket) {
  await_servers();
  const Seconds measured = scenario_.duration - scenario_.measure_from;
  const auto keep_most = [&](const std::string& key, double value) {
    report.counters[key] = std::max(report.counters[key], value);
  };
  keep_most("server_reserved_total_max", most_reserved_);
  for (const auto& server : servers_) {
    report_usage(*server, {Role::kServer, server->index}, scenario_.cluster.server_streams, report,
                 docket);
    keep_most("server_messages_per_s_max", static_cast<double>(server->messages) / measured);
    keep_most("server_bookkeeping_bytes_max", static_cast<double>(server->policy->bookkeeping()));
    keep_most("server_reserved_max", server->most_reserved);
  }
  for (const auto& node : access_) {
    report_usage(*node, {Role::kAccess, node->index}, scenario_.cluster.access_streams, report,
                 docket);
    keep_most("access_messages_per_s_max", static_cast<double>(node->messages) / measured);
    keep_most("access_reserved_max", node->most_reserved);
    keep_most("access_bookkeeping_bytes_max", static_cast<double>(node->policy->bookkeeping()));
    keep_most("access_feeds_max", static_cast<double>(node->most_feeds));
    keep_most("stream_worth_s_max", node->last.stream_worth);
    report.counters["delayed_controls"] += static_cast<double>(node->last.delayed_controls);
  }
}

void Nodes::report_usage(Node& node, NodeName name, double budget, Report& report, Docket& docket) {
  node.meter.settle_all(to_time(scenario_.duration));
  const std::vector<double> paced = node.meter.paced.by_second();
  const std::vector<double> bursts = node.meter.bursts.by_second();
  const std::vector<double> interaction = node.meter.interaction.by_second();
  const std::vector<double> repair = node.meter.repair.by_second();
  const std::vector<double> groups = node.meter.groups.by_second();
  const std::vector<double> from_flash = node.meter.from_flash.by_second();
  double backlog = 0;  // bursts wait for spare capacity
  for (std::size_t second = 0; static_cast<Seconds>(second) < scenario_.duration; ++second) {
    history::Usage usage = std::move(node.usage.at(second));
    usage.groups = groups[second];
    usage.flash_read_streams = from_flash[second];
    const double steady = paced[second] + repair[second];
    backlog += bursts[second];
    const double burst = std::clamp(budget - steady, 0.0, std::max(backlog, 0.0));
    backlog -= burst;
    usage.t = static_cast<Seconds>(second);
    usage.node = name;
    usage.streams = steady + burst;
    usage.interaction_streams = interaction[second];
    usage.repair_streams = repair[second];
    report.tally.add(usage);
    docket.note(usage);
    check_budget(usage, report.facts, report.verdict);
  }
}

}  // namespace kvod::lab::plan
