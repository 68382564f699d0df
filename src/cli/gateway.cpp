#include "gateway/gateway.h"

#include "cli/cluster_option.h"
#include "cli/commands.h"

namespace kvod::cli {

void add_gateway(CLI::App& app) {
  auto* command =
      app.add_subcommand("gateway", "Run one gateway: RTSP, the web player and console");
  const auto id = std::make_shared<std::uint32_t>(0);
  command->add_option("--id", *id, "Its number in the cluster file")->capture_default_str();
  command->callback([id, load = add_cluster_option(*command)] { gateway::run(load(), *id); });
}

}  // namespace kvod::cli
