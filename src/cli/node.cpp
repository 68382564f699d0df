#include "cli/cluster_option.h"
#include "cli/commands.h"
#include "daemon/daemon.h"

namespace kvod::cli {

void add_nodes(CLI::App& app) {
  add_node_command(app, "server", "Run one stream server", daemon::run_server);
  add_node_command(app, "access", "Run one access node", daemon::run_access_node);
}

}  // namespace kvod::cli
