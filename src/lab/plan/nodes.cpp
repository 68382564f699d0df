#include "lab/plan/nodes.h"

#include <fmt/core.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <cmath>

namespace kvod::lab::plan {

namespace {

template <typename Message>
struct Letter {
  Seconds at;
  int from;
  Message message;
};

// One node's letters to each of its peers. Only the sender writes them, and only in its own part of
// a turn, so nothing needs a lock.
template <typename Message>
using Outboxes = std::vector<std::vector<Letter<Message>>>;

}  // namespace

struct Nodes::Node {
  Node(Nodes& nodes, int number, const Timeline& blocks, const line::Impairment& line)
      : all(nodes),
        index(number),
        meter(nodes.scenario_.duration, blocks,
              Overhead(line, blocks, nodes.scenario_.stream_bytes_per_s())) {}

  Nodes& all;
  int index;
  Meter meter;
  bool up = true;
  Seconds now = 0;
  Seconds bursting_until = 0;
  std::uint64_t messages = 0;  // received in the measured period
  std::size_t most_reserved = 0;
};

struct Nodes::Server : Node, policy::ServerEffects {
  using Node::Node;

  void send(AccessId node, const policy::ToAccess& message) override {
    outboxes[raw(node)].push_back({now, index, message});
  }
  bool holds(TitleId /*title*/) const override { return true; }
  void run_turn(Seconds until);

  std::optional<policy::ServerPolicy> policy;
  Outboxes<policy::ToAccess> outboxes{static_cast<std::size_t>(all.scenario_.cluster.access_nodes)};
};

struct Nodes::Access : Node, policy::AccessEffects {
  using Node::Node;

  void send(ServerId server, const policy::ToServer& message) override {
    outboxes[raw(server)].push_back({now, index, message});
  }
  std::vector<ServerId> holders(TitleId title) const override { return all.holders_.at(title); }
  void granted(Seconds at, ViewerId viewer, std::uint32_t command) override {
    answers.push_back({at, index, viewer, command});
  }
  void refused(Seconds at, ViewerId viewer, std::string_view /*reason*/) override {
    answers.push_back({at, index, viewer, std::nullopt});
  }
  void run_turn(Seconds until);
  void run_until(Seconds until);

  std::optional<policy::AccessPolicy> policy;
  Outboxes<policy::ToServer> outboxes{static_cast<std::size_t>(all.scenario_.cluster.servers)};
  std::vector<std::pair<Seconds, std::function<void(policy::AccessPolicy&, Seconds)>>> calls;
  std::vector<Answer> answers;
  policy::AccessFigures last;
  std::vector<history::Usage> usage;  // by second; streams are filled in at the end
  std::size_t most_feeds = 0;
};

void Nodes::Server::run_turn(Seconds until) {
  std::vector<Letter<policy::ToServer>> letters;
  for (const auto& node : all.access_) {
    auto& outbox = node->outboxes[index];
    if (up) letters.insert(letters.end(), outbox.begin(), outbox.end());
    outbox.clear();
  }
  std::ranges::stable_sort(letters, {}, &Letter<policy::ToServer>::at);
  for (const auto& letter : letters) {
    now = std::max(now, letter.at);
    policy->receive(now, AccessId(letter.from), letter.message);
  }
  if (until > all.scenario_.measure_from) messages += letters.size();
  now = until;
  if (up) policy->advance(now);
}

void Nodes::Access::run_turn(Seconds until) {
  for (const auto& server : all.servers_) {
    auto& outbox = server->outboxes[index];
    for (const auto& letter : outbox) {
      if (up) policy->receive(now, ServerId(letter.from), letter.message);
    }
    if (until > all.scenario_.measure_from) messages += outbox.size();
    outbox.clear();
  }
  if (up) {
    for (const auto& [at, call] : calls) {
      run_until(at);
      call(*policy, now);
    }
    run_until(until);
  }
  calls.clear();
  now = until;
}

void Nodes::Access::run_until(Seconds until) {
  for (Seconds due = policy->deadline(); due <= until; due = policy->deadline()) {
    now = std::max(now, due);
    policy->advance(now);
  }
  now = std::max(now, until);
}

namespace {

const Timeline& blocks_of(const Directory& directory) {
  return directory.titles().begin()->second.timeline;
}

}  // namespace

Nodes::Nodes(const Scenario& scenario, const Directory& directory) : scenario_(scenario) {
  for (const auto& [id, title] : directory.titles()) holders_[id] = directory.holders(id);
  for (int index = 0; index < scenario.cluster.servers; ++index) {
    servers_.push_back(
        std::make_unique<Server>(*this, index, blocks_of(directory), scenario.network.core));
    start({Role::kServer, index}, 0);
  }
  for (int index = 0; index < scenario.cluster.access_nodes; ++index) {
    access_.push_back(
        std::make_unique<Access>(*this, index, blocks_of(directory), scenario.network.plant));
    start({Role::kAccess, index}, 0);
  }
}

Nodes::~Nodes() = default;

const policy::AccessPolicy& Nodes::access(int node) const { return *access_[node]->policy; }
bool Nodes::is_up(NodeName node) const { return node_of(node).up; }

Nodes::Node& Nodes::node_of(NodeName name) const {
  if (name.role == Role::kServer) return *servers_[name.index];
  return *access_[name.index];
}

bool Nodes::share_a_server(TitleId one, TitleId other) const {
  return std::ranges::find_first_of(holders_.at(one), holders_.at(other)) != holders_.at(one).end();
}

void Nodes::add_scan(int node, std::optional<ServerId> server, Seconds from, Seconds until) {
  access_[node]->meter.add_scan(from, until);
  if (server) servers_[raw(*server)]->meter.add_scan(from, until);
}

Seconds Nodes::queue_burst(NodeName name, Seconds film, Seconds now) {
  const ClusterSpec& cluster = scenario_.cluster;
  const double spare =
      name.role == Role::kServer
          ? cluster.server_streams - servers_[name.index]->policy->load().reserved
          : cluster.access_streams -
                static_cast<double>(access(name.index).figures(now).reserved_streams);
  Node& node = node_of(name);
  const Seconds starts = std::max(now, node.bursting_until);
  node.bursting_until = starts + film / std::max(spare, 1.0);
  return starts - now;
}

void Nodes::stop(NodeName name, Seconds now) {
  Node& node = node_of(name);
  node.up = false;
  node.meter.stop_all(now);
}

void Nodes::notice_stopped(NodeName name, Seconds now) {
  if (name.role == Role::kAccess) {
    for (const auto& server : servers_) {
      if (server->up) server->policy->node_down(now, AccessId(name.index));
    }
    return;
  }
  for (const auto& node : access_) {
    if (node->up) node->policy->server_down(now, ServerId(name.index));
  }
}

void Nodes::start(NodeName name, Seconds now) {
  const ClusterSpec& cluster = scenario_.cluster;
  node_of(name).up = true;
  if (name.role == Role::kServer) {
    Server& server = *servers_[name.index];
    server.policy.emplace(policy::ServerLimits{cluster.server_streams, cluster.servers},
                          server.meter, server);
    for (const auto& node : access_) connect(name.index, node->index, now);
    return;
  }
  Access& node = *access_[name.index];
  node.last = {};
  node.policy.emplace(policy::AccessLimits{cluster.access_streams, cluster.synch_buffer,
                                           cluster.box_buffer, cluster.access_nodes},
                      node.meter, node);
  for (const auto& server : servers_) connect(server->index, name.index, now);
}

void Nodes::connect(int server, int access, Seconds now) {
  if (!servers_[server]->up || !access_[access]->up) return;
  servers_[server]->policy->node_up(now, AccessId(access));
  access_[access]->policy->server_up(now, ServerId(server));
}

int Nodes::busiest(Role role, Seconds now) {
  const auto count = static_cast<int>(role == Role::kServer ? servers_.size() : access_.size());
  std::pair<std::size_t, int> most{0, 0};
  for (int index = 0; index < count; ++index) {
    most = std::max(most, {node_of({role, index}).meter.settle_all(now), index});
  }
  return most.second;
}

void Nodes::tell(int node, Seconds at, std::function<void(policy::AccessPolicy&, Seconds)> call) {
  access_[node]->calls.emplace_back(at, std::move(call));
}

std::vector<Answer> Nodes::run_turn(Seconds until) {
  const auto each = [until](const auto& nodes) {
    tbb::parallel_for(
        std::size_t{0}, nodes.size(), [&](std::size_t index) { nodes[index]->run_turn(until); },
        tbb::static_partitioner());
  };
  each(access_);
  each(servers_);
  std::vector<Answer> answers;
  for (const auto& node : access_) {
    answers.insert(answers.end(), node->answers.begin(), node->answers.end());
    node->answers.clear();
  }
  return answers;
}

void Nodes::sample(Seconds now) {
  // Streams that nothing has touched are counted now and then, only so that they are freed.
  const bool tidy = std::fmod(now, 300) == 0;
  const bool measured = now >= scenario_.measure_from;
  std::size_t all_reserved = 0;
  for (const auto& server : servers_) {
    if (!server->up) continue;
    if (tidy) server->meter.settle_all(now);
    const std::size_t reserved = server->policy->load().reserved;
    if (measured) server->most_reserved = std::max(server->most_reserved, reserved);
    all_reserved += reserved;
  }
  if (measured) most_reserved_ = std::max(most_reserved_, all_reserved);
  for (const auto& node : access_) {
    history::Usage& usage = node->usage.emplace_back();
    if (!node->up) continue;
    if (tidy) node->meter.settle_all(now);
    const policy::AccessFigures figures = node->policy->figures(now);
    usage.buffer = figures.buffered;
    usage.merges = figures.merges - node->last.merges;
    usage.merges_failed = figures.merges_failed - node->last.merges_failed;
    usage.merge_times = node->policy->take_merge_times();
    node->last = figures;
    if (!measured) {
      usage.merge_times = {};
      continue;
    }
    node->most_reserved = std::max(node->most_reserved, figures.reserved_streams);
    node->most_feeds = std::max(node->most_feeds, figures.feeds);
  }
}

void Nodes::report(Report& report) {
  const Seconds measured = scenario_.duration - scenario_.measure_from;
  const auto keep_most = [&](const std::string& key, double value) {
    report.counters[key] = std::max(report.counters[key], value);
  };
  keep_most("server_reserved_total_max", static_cast<double>(most_reserved_));
  for (const auto& server : servers_) {
    report_usage(*server, {Role::kServer, server->index}, scenario_.cluster.server_streams, report);
    keep_most("server_messages_per_s_max", static_cast<double>(server->messages) / measured);
    keep_most("server_reserved_max", static_cast<double>(server->most_reserved));
  }
  for (const auto& node : access_) {
    report_usage(*node, {Role::kAccess, node->index}, scenario_.cluster.access_streams, report);
    keep_most("access_messages_per_s_max", static_cast<double>(node->messages) / measured);
    keep_most("access_reserved_max", static_cast<double>(node->most_reserved));
    keep_most("access_feeds_max", static_cast<double>(node->most_feeds));
    keep_most("stream_worth_s_max", node->last.stream_worth);
    report.counters["delayed_controls"] += static_cast<double>(node->last.delayed_controls);
  }
}

void Nodes::report_usage(Node& node, NodeName name, double budget, Report& report) {
  node.meter.settle_all(scenario_.duration);
  const std::vector<double> paced = node.meter.paced.by_second();
  const std::vector<double> bursts = node.meter.bursts.by_second();
  const std::vector<double> interaction = node.meter.interaction.by_second();
  const std::vector<double> repair = node.meter.repair.by_second();
  double backlog = 0;  // bursts wait for spare capacity
  for (std::size_t second = 0; static_cast<Seconds>(second) < scenario_.duration; ++second) {
    history::Usage usage;
    if (name.role == Role::kAccess) usage = std::move(access_[name.index]->usage.at(second));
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
    if (steady > budget || usage.buffer > scenario_.cluster.synch_buffer) {
      report.verdict.add({.promise = Promise::kBudget,
                          .t = usage.t,
                          .what = fmt::format("{} needs {:.0f} streams and {:.0f} s of buffer",
                                              name.to_string(), steady, usage.buffer)});
    }
  }
}

}  // namespace kvod::lab::plan
