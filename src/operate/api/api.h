#pragma once

#include "operate/api/ingest_order.h"
#include "operate/cluster/cluster.h"

// The back office's node. No command starts it until it has its cursor over records: see
// journal/an-api-for-the-back-office.md.
namespace kvod::api {

// Serves at the node's address until SIGINT or SIGTERM. `program` is the path of `kvod`.
void run(const cluster::Cluster& cluster, const cluster::Node& node, const Inbox& inbox,
         const std::filesystem::path& program);

}  // namespace kvod::api
