#include "client/gateway/web/console.h"

#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/survey.h"

namespace kvod::gateway::web {

nlohmann::json console_figures(cluster::Cluster cluster, const store::StoreConfig& store,
                               const std::string& title) {
  for (cluster::Node& node : cluster.nodes) {
    if (node.name.role != cluster::Role::kStore) continue;
    node.address =
        store.of_group(node.group).current().members.at(cluster::place_in_group(cluster, node));
  }
  nlohmann::json figures = upkeep::survey(cluster);
  std::vector<cluster::Node> streaming;
  for (const nlohmann::json& node : figures["nodes"]) {
    if (title.empty() || !node.contains("streams")) continue;
    streaming.push_back(cluster.node(cluster::NodeName::parse(node["node"].get<std::string>())));
  }
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  figures["views"] = upkeep::ask_all(streaming, [&](const cluster::Node& node) {
    return admin.get(node, "/title", {{"name", title}});
  });
  return figures;
}

}  // namespace kvod::gateway::web
