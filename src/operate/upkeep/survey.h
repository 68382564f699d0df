#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "base/core/ids.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/cluster.h"
#include "service/store/etcd/health.h"

// Questions put to every node at once. Each answer is JSON, with a function that makes prose of it.
namespace kvod::upkeep {

using Json = nlohmann::json;

// The answers in the nodes' order, each with its `node` and `address`. An Error becomes `trouble`.
std::vector<Json> ask_all(const std::vector<cluster::Node>& nodes,
                          const std::function<Json(const cluster::Node&)>& ask);

// All but those that are known to be stopped.
std::vector<cluster::Node> possibly_running(const std::vector<cluster::Node>& nodes);

// {healthy, viewers, server_streams, plant_streams, nodes}. A node that does not answer is listed
// as unhealthy, with the reason. By default a member of the store has as long as any other node,
// or a busy one would be called down.
Json survey(const cluster::Cluster& cluster, Duration member_patience = store::kTimeToAnswer);
// The same with `sites`. If every node is healthy it also reads the catalog, and fails if a title
// is lost.
Json survey_with_titles(const cluster::Cluster& cluster);
std::string survey_text(const Json& survey);

// Who may not have the new cluster key. A relay shares no key with any other node.
struct KeyCensus {
  std::vector<std::string> behind;  // these run with only the previous one
  std::vector<std::string> silent;  // none, if the whole cluster is stopped
};
KeyCensus take_key_census(const cluster::Cluster& cluster);

// A box that is moving has a session on two nodes, and is still one viewer. This counts the viewers
// of the nodes' statuses, and takes their lists of `screens` out.
std::size_t count_viewers(std::vector<Json>& nodes);
// Of a moving box's sessions, keeps the one on the node that serves it.
std::vector<Json> one_for_each_box(std::vector<Json> sessions);

// {sessions, unanswered}
Json sessions_of_subscriber(const cluster::Cluster& cluster, SubscriberId subscriber);
Json sessions_of_title(const cluster::Cluster& cluster, const std::string& title);
std::string sessions_text(const Json& found);

}  // namespace kvod::upkeep
