#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "base/core/ids.h"
#include "operate/cluster/cluster.h"

// Questions put to every node at once. Each answer is JSON, with a function that makes prose of it.
namespace kvod::upkeep {

using Json = nlohmann::json;

// The answers in the nodes' order, each with its `node` and `address`. An Error becomes `trouble`.
std::vector<Json> ask_all(const std::vector<cluster::Node>& nodes,
                          const std::function<Json(const cluster::Node&)>& ask);

// {healthy, viewers, server_streams, plant_streams, nodes}. A node that does not answer is listed
// as unhealthy, with the reason.
Json survey(const cluster::Cluster& cluster);
std::string survey_text(const Json& survey);

// The servers, access nodes and members that run with only the previous cluster key.
std::vector<std::string> nodes_without_the_new_key(const cluster::Cluster& cluster);

// {sessions, unanswered}. A box that is moving has a session on two nodes.
Json sessions_of_subscriber(const cluster::Cluster& cluster, SubscriberId subscriber);
Json sessions_of_title(const cluster::Cluster& cluster, const std::string& title);
std::string sessions_text(const Json& found);

}  // namespace kvod::upkeep
