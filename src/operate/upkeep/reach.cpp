#include "operate/upkeep/reach.h"

#include <algorithm>
#include <thread>

#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/survey.h"

namespace kvod::upkeep {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 2s;                // enough for the store to choose a leader
constexpr auto kPatienceForTheCatalog = 10s;  // a node that is only slow must not fail the command

// The nodes whose answer still lacks that flag after a few seconds.
std::vector<cluster::Node> await_flag(const cluster::Cluster& cluster, cluster::Role role,
                                      const std::string& path, const std::string& parameter,
                                      std::uint64_t number, const char* flag, Duration patience) {
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  const auto ask = [&](const cluster::Node& node) {
    return admin.get(node, path, {{parameter, std::to_string(number)}});
  };
  std::vector<cluster::Node> unreached = cluster.all(role);
  const auto give_up = std::chrono::steady_clock::now() + patience;
  for (;; std::this_thread::sleep_for(200ms)) {
    const std::vector<cluster::Node> asked = std::exchange(unreached, {});
    const std::vector<Json> answers = ask_all(asked, ask);
    for (std::size_t index = 0; index < asked.size(); ++index) {
      if (!answers[index].value(flag, false)) unreached.push_back(asked[index]);
    }
    if (unreached.empty() || std::chrono::steady_clock::now() >= give_up) return unreached;
  }
}

std::vector<std::string> names_of(const std::vector<cluster::Node>& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const cluster::Node& node : nodes) names.push_back(node.name.to_string());
  return names;
}

}  // namespace

Reach await_block(const cluster::Cluster& cluster, SubscriberId subscriber) {
  const auto unreached = await_flag(cluster, cluster::Role::kAccess, "/session", "subscriber",
                                    raw(subscriber), "blocked", kPatience);
  const std::vector<cluster::Node> nodes = cluster.all(cluster::Role::kAccess);
  const auto has_a_peer_that_knows = [&](const cluster::Node& node) {
    return std::ranges::count(unreached, node.hub, &cluster::Node::hub) <
           std::ranges::count(nodes, node.hub, &cluster::Node::hub);
  };
  return {names_of(unreached),
          std::ranges::all_of(unreached, has_a_peer_that_knows) || possibly_running(nodes).empty()};
}

Reach await_protection(const cluster::Cluster& cluster, TitleId title) {
  const auto await = [&](cluster::Role role) {
    return await_flag(cluster, role, "/protection", "title", raw(title), "protected",
                      kPatienceForTheCatalog);
  };
  std::vector<cluster::Node> unreached = await(cluster::Role::kAccess);
  if (unreached.empty()) return {.holds = true};
  const std::vector<cluster::Node> servers = await(cluster::Role::kServer);
  unreached.insert(unreached.end(), servers.begin(), servers.end());
  return {names_of(unreached), servers.empty()};
}

}  // namespace kvod::upkeep
