#include "operate/upkeep/drain.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/io/loop.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"

namespace kvod::upkeep {
namespace {

using cluster::Node;
using cluster::Role;
using Json = nlohmann::json;

constexpr Duration kPollEvery = std::chrono::milliseconds(200);

void require_healthy_peers(const cluster::Cluster& cluster, const Node& node) {
  const std::vector<Node> peers = cluster.all(node.name.role);
  const std::string name = node.name.to_string();
  if (peers.size() == 1) throw Error("{} has no peer to take its work; --force goes ahead", name);
  for (const Node& peer : peers) {
    if (peer.name != node.name && !cluster::is_healthy(peer)) {
      throw Error("{} is not healthy, so {} is not drained; --force goes ahead",
                  peer.name.to_string(), name);
    }
  }
}

void await(const std::function<bool()>& done, Seconds patience, const std::string& failure) {
  const Time give_up = io::Loop::now() + to_duration(patience);
  while (!done()) {
    if (io::Loop::now() > give_up) throw Error("after {} s, {}", patience, failure);
    std::this_thread::sleep_for(kPollEvery);
  }
}

std::size_t links_of(const Json& status) {
  return status.value("nodes_up", 0) + status.value("servers_up", 0);
}

}  // namespace

Json drain(const cluster::Cluster& cluster, cluster::NodeName name, const DrainOptions& options) {
  const Node& node = cluster.node(name);
  if (name.role != Role::kServer && name.role != Role::kAccess) {
    throw UsageError("only servers and access nodes can be drained, not {}", name.to_string());
  }
  if (!options.force) require_healthy_peers(cluster, node);

  const cluster::AdminClient admin(cluster::load_keys(cluster));
  const Time start = io::Loop::now();
  const Json before = admin.post(node, "/drain");
  await([&] { return admin.get(node, "/status")["drained"].get<bool>(); }, options.patience,
        fmt::format("{} still has work; it goes on draining", name.to_string()));
  Json outcome{{"node", name.to_string()},
               {"drained_s", to_seconds(io::Loop::now() - start)},
               {"restarted", options.restart}};
  if (!options.restart) return outcome;

  admin.post(node, "/stop");
  // The old process says that it is draining, so only the new one can be healthy.
  await(
      [&] {
        return cluster::is_healthy(node) &&
               links_of(admin.get(node, "/status")) >= links_of(before);
      },
      options.patience, fmt::format("{} has stopped and is not back", name.to_string()));
  return outcome;
}

}  // namespace kvod::upkeep
