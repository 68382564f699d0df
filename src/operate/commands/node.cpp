#include <spdlog/spdlog.h>

#include <csignal>

#include "base/core/error.h"
#include "base/core/known_level.h"
#include "client/gateway/gateway.h"
#include "lab/hosts/test_bench.h"
#include "operate/api/api.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/daemon/daemon.h"
#include "operate/daemon/json_log.h"

namespace kvod::commands {
namespace {

// Adds `kvod NAME --cluster FILE --id N`, which runs that node.
void add_node_command(CLI::App& app, const std::string& name, const std::string& summary,
                      void (*run)(const cluster::Cluster&, std::uint32_t id)) {
  CLI::App& command = *app.add_subcommand(name, summary);
  const auto load_cluster = add_cluster_option(command);
  const auto id = std::make_shared<std::uint32_t>();
  command.add_option("--id", *id, "Its number in the cluster file; required");
  command.callback([=, &command] {
    if (!command.get_subcommands().empty()) return;  // such as `kvod store replace`
    if (command.count("--id") == 0) throw CLI::RequiredError("--id");
    daemon::log_as_json(fmt::format("{}:{}", name, *id));
    std::signal(SIGPIPE, SIG_IGN);
    // Every node is made to be killed at any moment.
    on_unsupported_level([](const Error& error) {
      spdlog::error("{}", error.what());
      std::quick_exit(1);
    });
    try {
      run(load_cluster(), *id);
    } catch (const std::exception& error) {
      spdlog::error("{}", error.what());
      throw CLI::RuntimeError(dynamic_cast<const UsageError*>(&error) != nullptr ? 2 : 1);
    }
  });
}

void run_server(const cluster::Cluster& cluster, std::uint32_t id) {
  daemon::run_server(cluster, id, lab::harness_for(cluster, {cluster::Role::kServer, id}));
}

void run_access_node(const cluster::Cluster& cluster, std::uint32_t id) {
  daemon::run_access_node(cluster, id, lab::harness_for(cluster, {cluster::Role::kAccess, id}));
}

}  // namespace

void add_nodes(CLI::App& app) {
  add_node_command(app, "server", "Run one stream server", run_server);
  add_node_command(app, "access", "Run one access node", run_access_node);
  add_node_command(app, "store", "Run one member of the store", daemon::run_store_member);
  add_node_command(app, "gateway", "Run one gateway: RTSP, the web player and the console",
                   gateway::run);
  add_node_command(app, "recorder", "Run one recorder of live feeds", daemon::run_recorder);
  add_node_command(app, "api", "Run one node of the back office's API", api::run);
  add_node_command(app, "relay", "Carry multicast where the network has none", daemon::run_relay);
}

}  // namespace kvod::commands
