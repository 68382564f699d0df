#include "gateway/gateway.h"

#include "cli/cluster_option.h"
#include "cli/commands.h"

namespace kvod::cli {

void add_gateway(CLI::App& app) {
  add_node_command(app, "gateway", "Run one gateway: RTSP, the web player and the console",
                   gateway::run);
}

}  // namespace kvod::cli
