#include "operate/upkeep/drain_steps.h"

#include <thread>

#include "base/core/trouble.h"
#include "base/io/loop.h"
#include "operate/cluster/credentials.h"

namespace kvod::upkeep {
namespace {

using cluster::Node;

constexpr std::string_view kDrainClaim = "\tdrain";  // no title has such a name

std::size_t links_of(const Json& status) {
  return status.value("nodes_up", 0) + status.value("servers_up", 0);
}

// A lost film, a low bit rate and a plant with no multicast are no one node's faults.
std::optional<std::string> own_fault(const Json& status, const Json& but_like = Json::array()) {
  for (const Json& trouble : status["troubles"]) {
    const Json& kind = trouble["kind"];
    const auto is_alike = [&](const Json& other) { return other["kind"] == kind; };
    if (trouble["fault"] && kind != "film_lost" && kind != "bitrate_too_low" &&
        kind != "boxes_unshared" && std::ranges::none_of(but_like, is_alike)) {
      return trouble["sentence"].get<std::string>();
    }
  }
  return std::nullopt;
}

std::optional<std::string> why_not_back(const Json& status, const Json& before, Seconds since_stop,
                                        bool force) {
  if (!status["healthy"]) return status["trouble"].get<std::string>();
  if (status["uptime_s"] > since_stop) return "it has not stopped";
  if (links_of(status) < links_of(before)) return "it lacks some of its links";
  return force ? std::nullopt : own_fault(status, before.value("troubles", Json::array()));
}

}  // namespace

bool comes_true(const std::function<bool()>& done, Seconds patience, Duration every) {
  const Time give_up = io::Loop::now() + to_duration(patience);
  while (!done()) {
    if (io::Loop::now() > give_up) return false;
    std::this_thread::sleep_for(every);
  }
  return true;
}

void await(const std::function<bool()>& done, Seconds patience, const std::string& failure,
           Duration every) {
  if (!comes_true(done, patience, every)) throw Error("after {} s, {}", patience, failure);
}

void await_turn(std::optional<store::Claim>& turn, const cluster::Cluster& cluster,
                Seconds patience) {
  await([&] { return turn.emplace(cluster::store_config(cluster), kDrainClaim).is_ours(); },
        patience, "another drain has not yet begun");
}

// Boxes reach only the access nodes of their own hub.
std::vector<Node> peers_of(const cluster::Cluster& cluster, const Node& node) {
  std::vector<Node> peers = cluster.all(node.name.role);
  std::erase_if(peers,
                [&](const Node& peer) { return peer.name == node.name || peer.hub != node.hub; });
  return peers;
}

std::vector<Json> ask_status(const cluster::AdminClient& admin, const std::vector<Node>& nodes) {
  return ask_all(nodes, [&](const Node& node) { return admin.get(node, "/status"); });
}

// A fault is given time to clear, since it outlasts its cause, such as the last node's restart.
void require_sound(const cluster::AdminClient& admin, const std::vector<Node>& peers,
                   const Node& node) {
  const std::string name = node.name.to_string();
  const Time give_up = io::Loop::now() + kTroubleLingers + std::chrono::seconds(2);
  for (bool sound = false; !sound;) {
    sound = true;
    for (const Json& peer : ask_status(admin, peers)) {
      const std::optional<std::string> why =
          peer["healthy"] ? own_fault(peer) : peer["trouble"].get<std::string>();
      if (why && (!peer["healthy"] || io::Loop::now() > give_up)) {
        throw Error("{} is not healthy ({}), so {} is not drained; --force goes ahead",
                    peer["node"].get<std::string>(), *why, name);
      }
      sound &= !why;
    }
    if (!sound) std::this_thread::sleep_for(kPollEvery);
  }
}

void restart(const cluster::AdminClient& admin, const std::vector<Node>& nodes,
             const std::vector<Json>& before, const DrainOptions& options) {
  const Time stopped = io::Loop::now();
  for (const Node& node : nodes) admin.post(node, "/stop");
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    std::optional<std::string> why;
    const auto is_back = [&] {
      const Seconds since_stop = to_seconds(io::Loop::now() - stopped);
      why = why_not_back(ask_status(admin, {nodes[i]})[0], before[i], since_stop, options.force);
      return !why;
    };
    if (comes_true(is_back, options.patience)) continue;
    throw Error("after {} s, {} has stopped and is not back well: {}", options.patience,
                nodes[i].name.to_string(), *why);
  }
}

Json outcome_of(const Node& node, Time began, const DrainOptions& options) {
  return {{"node", node.name.to_string()},
          {"drained_s", to_seconds(io::Loop::now() - began)},
          {"restarted", options.restart}};
}

}  // namespace kvod::upkeep
