#include "gateway/web/survey.h"

#include <future>
#include <nlohmann/json.hpp>

#include "cluster/admin_client.h"
#include "cluster/credentials.h"
#include "core/error.h"
#include "store/etcd/health.h"

namespace kvod::gateway::web {
namespace {

using cluster::Role;
using nlohmann::json;

json ask(const cluster::AdminClient& admin, const cluster::Node& node, const std::string& title) {
  json status{{"node", node.name.to_string()},
              {"role", cluster::facts_of(node.name.role).name},
              {"trouble", "does not answer"}};
  try {
    status = admin.get(node, "/status");
    if (!title.empty()) status["title"] = admin.get(node, "/title", {{"name", title}});
  } catch (const Error& error) {
    status["error"] = error.what();
  }
  return status;
}

}  // namespace

json survey(const Services& services, const std::string& title) {
  const cluster::AdminClient admin(services.keys);
  std::vector<std::future<json>> answers;
  for (const cluster::Node& node : services.cluster.nodes) {
    if (node.name.role != Role::kServer && node.name.role != Role::kAccess) continue;
    answers.push_back(std::async(std::launch::async, [&] { return ask(admin, node, title); }));
  }
  json store = json::array();
  for (const auto& member : store::probe_members(cluster::store_config(services.cluster))) {
    store.push_back({{"answers", member.answers}, {"leads", member.leads}});
  }
  json nodes = json::array();
  for (auto& answer : answers) nodes.push_back(answer.get());
  return {{"nodes", std::move(nodes)}, {"store", std::move(store)}};
}

}  // namespace kvod::gateway::web
