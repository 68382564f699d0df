#include "operate/upkeep/block.h"

#include <set>
#include <thread>

#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/survey.h"

namespace kvod::upkeep {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 2s;  // enough for the store to choose a leader

BlockReach reach_of(const std::vector<cluster::Node>& nodes, const std::vector<Json>& answers) {
  BlockReach reach;
  std::set<std::string> hubs;
  std::set<std::string> hubs_reached;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    hubs.insert(nodes[index].hub);
    if (answers[index].value("blocked", false)) {
      hubs_reached.insert(nodes[index].hub);
    } else {
      reach.unreached.push_back(nodes[index].name.to_string());
    }
  }
  reach.holds = hubs_reached == hubs;
  return reach;
}

}  // namespace

BlockReach await_block(const cluster::Cluster& cluster, SubscriberId subscriber) {
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  const std::vector<cluster::Node> nodes = cluster.all(cluster::Role::kAccess);
  const auto ask = [&](const cluster::Node& node) {
    return admin.get(node, "/session", {{"subscriber", std::to_string(raw(subscriber))}});
  };
  const auto give_up = std::chrono::steady_clock::now() + kPatience;
  for (;; std::this_thread::sleep_for(200ms)) {
    BlockReach reach = reach_of(nodes, ask_all(nodes, ask));
    if (!reach.unreached.empty() && std::chrono::steady_clock::now() < give_up) continue;
    reach.holds = reach.holds || possibly_running(nodes).empty();
    return reach;
  }
}

}  // namespace kvod::upkeep
