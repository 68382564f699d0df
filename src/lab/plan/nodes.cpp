#include "lab/plan/nodes.h"

#include <tbb/parallel_for.h>

#include <algorithm>

#include "lab/plan/node.h"

namespace kvod::lab::plan {

Nodes::Nodes(const Scenario& scenario, const Directory& directory, flash::Popularity popularity)
    : scenario_(scenario),
      directory_(directory),
      popularity_(std::move(popularity)),
      ranking_(popularity_.rank(directory)) {
  Flash::Contents contents;
  for (const flash::TrackId id :
       flash::best_contents(ranking_, from_stream_seconds(scenario.cluster.flash), directory)) {
    contents[id] = flash::usual_size(*directory.find(id.title), id.track);
  }
  for (const auto& [id, title] : directory.titles()) holders_[id] = directory.holders(id);
  for (int index = 0; index < scenario.cluster.servers; ++index) {
    servers_.push_back(std::make_unique<Server>(*this, index, scenario.network.core));
    start({Role::kServer, index}, 0);
  }
  for (int index = 0; index < scenario.cluster.access_nodes; ++index) {
    access_.push_back(std::make_unique<Access>(*this, index, scenario.network.plant));
    access_.back()->on_drive = contents;
    access_.back()->meter.is_on_flash = [&node = *access_.back()](TitleId title, Track track) {
      return node.flash && node.flash->stock.holds({title, track});
    };
    start({Role::kAccess, index}, 0);
  }
}

Nodes::~Nodes() = default;

const sharing::AccessPolicy& Nodes::access(int node) const { return *access_[node]->policy; }
bool Nodes::is_up(NodeName node) const { return node_of(node).up; }

std::vector<int> Nodes::hub_of(int node) const {
  std::vector<int> hub;
  const ClusterSpec& cluster = scenario_.cluster;
  for (int other = 0; other < cluster.access_nodes; ++other) {
    if (cluster.hub_of(other) == cluster.hub_of(node)) hub.push_back(other);
  }
  return hub;
}

Nodes::Node& Nodes::node_of(NodeName name) const {
  if (name.role == Role::kServer) return *servers_[name.index];
  return *access_[name.index];
}

bool Nodes::share_a_server(TitleId one, TitleId other) const {
  return std::ranges::find_first_of(holders_.at(one), holders_.at(other)) != holders_.at(one).end();
}

void Nodes::add_scan(int node, TitleId title, std::optional<ServerId> server, Seconds from,
                     Seconds until) {
  access_[node]->meter.add_scan(title, from, until);
  if (server) servers_scans_.push_back({*server, title, from, until});
}

Seconds Nodes::queue_burst(NodeName name, Seconds film, Seconds now) {
  const ClusterSpec& cluster = scenario_.cluster;
  const double spare =
      name.role == Role::kServer
          ? cluster.server_streams - to_streams(servers_[name.index]->reserved)
          : cluster.access_streams -
                to_streams(access(name.index).figures(to_time(now)).reserved_streams);
  Node& node = node_of(name);
  const Seconds starts = std::max(now, node.bursting_until);
  node.bursting_until = starts + film / std::max(spare, 1.0);
  return starts - now;
}

void Nodes::stop(NodeName name, Seconds now) {
  await_servers();
  Node& node = node_of(name);
  node.up = false;
  node.meter.stop_all(to_time(now));
  if (name.role != Role::kAccess) return;
  Access& access = *access_[name.index];
  if (access.flash) access.on_drive = access.flash->stock.held();
  access.flash.reset();
}

void Nodes::notice_stopped(NodeName name, Seconds now) {
  await_servers();
  if (name.role == Role::kAccess) {
    for (const auto& server : servers_) {
      if (server->up) server->policy->node_down(to_time(now), AccessId(name.index));
    }
    return;
  }
  for (const auto& node : access_) {
    if (node->up) node->policy->server_down(to_time(now), ServerId(name.index));
  }
}

void Nodes::start(NodeName name, Seconds now) {
  await_servers();
  const ClusterSpec& cluster = scenario_.cluster;
  node_of(name).up = true;
  if (name.role == Role::kServer) {
    Server& server = *servers_[name.index];
    server.policy.emplace(sharing::ServerLimits{.streams = from_streams(cluster.server_streams),
                                                .servers = cluster.servers,
                                                .domains = FailureDomains(directory_)},
                          server.meter, server);
    for (const auto& node : access_) connect(name.index, node->index, now);
    return;
  }
  Access& node = *access_[name.index];
  node.last = {};
  sharing::AccessLimits limits{from_streams(cluster.access_streams),
                               from_stream_seconds(cluster.synch_buffer), cluster.access_nodes,
                               cluster.servers, AccessId(name.index)};
  limits.domains = FailureDomains(directory_);
  for (const int peer : hub_of(name.index)) {
    if (peer != name.index) limits.peers.push_back(AccessId(peer));
  }
  node.policy.emplace(limits, node.meter, node);
  node.policy->set_hears_groups(to_time(now), scenario_.network.core.multicast);
  mount_flash(name.index, now);
  for (const auto& server : servers_) connect(server->index, name.index, now);
}

void Nodes::connect(int server, int access, Seconds now) {
  if (!servers_[server]->up || !access_[access]->up) return;
  servers_[server]->policy->node_up(to_time(now), AccessId(access));
  // The link's evidence takes a real server a second or two to gather.
  const line::Impairment& core = scenario_.network.core;
  servers_[server]->policy->set_repair_share(
      to_time(now), AccessId(access),
      std::min(capacity::kMostRepairShare, 2 * (core.loss + core.shared_loss)));
  access_[access]->policy->server_up(to_time(now), ServerId(server));
}

int Nodes::busiest(Role role, Seconds now) {
  await_servers();
  const auto count = static_cast<int>(role == Role::kServer ? servers_.size() : access_.size());
  std::pair<std::size_t, int> most{0, 0};
  for (int index = 0; index < count; ++index) {
    most = std::max(most, {node_of({role, index}).meter.settle_all(to_time(now)), index});
  }
  return most.second;
}

void Nodes::tell(int node, Seconds at, std::function<void(sharing::AccessPolicy&, Time)> call) {
  access_[node]->calls.emplace_back(at, std::move(call));
}

void Nodes::await_servers() {
  servers_turn_.wait();
  for (const auto& [server, title, from, until] : std::exchange(servers_scans_, {})) {
    servers_[raw(server)]->meter.add_scan(title, from, until);
  }
}

std::vector<Answer> Nodes::run_turn(Seconds until) {
  const auto each = [until](const auto& nodes, const auto& peers) {
    for (const auto& peer : peers) {
      for (auto& letter : peer->outbox) nodes[letter.to]->inbox.push_back(std::move(letter));
      peer->outbox.clear();
    }
    // Nodes differ in size, and in when they have much to do, so threads take them one by one.
    tbb::parallel_for(
        std::size_t{0}, nodes.size(), [&](std::size_t index) { nodes[index]->run_turn(until); },
        tbb::simple_partitioner());
  };
  await_servers();
  each(access_, servers_);
  for (const auto& server : servers_) server->reserved = server->policy->load().reserved;
  servers_turn_.run([this, each] { each(servers_, access_); });
  std::vector<Answer> answers;
  for (const auto& node : access_) {
    answers.insert(answers.end(), node->answers.begin(), node->answers.end());
    node->answers.clear();
  }
  return answers;
}

}  // namespace kvod::lab::plan
