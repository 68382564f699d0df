#include <future>
#include <thread>

#include "cli/cluster_option.h"
#include "cli/commands.h"
#include "cluster/credentials.h"
#include "io/loop.h"
#include "store/member/member.h"

namespace kvod::cli {
namespace {

void run_store_member(const cluster::Cluster& cluster, std::uint32_t id) {
  const cluster::Node& node = cluster.node({cluster::Role::kStore, id});
  store::StoreConfig config = cluster::store_config(cluster);
  config.source_ip = node.address.ip;

  io::Loop loop;
  std::stop_source stop;
  const io::StopSignals signals(loop, [&](Time) { stop.request_stop(); });
  std::packaged_task member([&] { store::run_member(config, id, node.folder, stop.get_token()); });
  std::future<void> outcome = member.get_future();
  const std::jthread thread([&] {
    member();
    loop.post([&](Time) { loop.stop(); });
  });
  loop.run();
  outcome.get();
}

}  // namespace

void add_store(CLI::App& app) {
  add_node_command(app, "store", "Run one member of the store", run_store_member);
}

}  // namespace kvod::cli
