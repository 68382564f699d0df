#include "operate/upkeep/upgrade.h"

#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/print_json.h"

namespace kvod::commands {
namespace {

void add_upgrade_status(CLI::App& upgrade) {
  CLI::App& command =
      *upgrade.add_subcommand("status", "Show each node's release, and the cluster's level");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.callback([=] {
    const nlohmann::json status = upkeep::upgrade_status(load_cluster());
    *json ? print_json(status) : fmt::print("{}", upkeep::upgrade_text(status));
  });
}

void add_upgrade_finish(CLI::App& upgrade) {
  CLI::App& command = *upgrade.add_subcommand(
      "finish", "Take a backup and raise the level, after which the last release cannot run");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* backup =
      command.add_option("--backup", "The file to write; by default a new one in this folder")
          ->type_name("FILE");
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.callback([=] {
    const auto file = *backup ? std::optional(backup->as<std::string>()) : std::nullopt;
    const nlohmann::json done = upkeep::finish_upgrade(load_cluster(), file);
    if (*json) return print_json(done);
    if (done["raised"]) fmt::print("The way back is {}\n", done["backup"].get<std::string>());
    fmt::print("The cluster is at level {}, the highest that this command supports\n",
               done["level"].dump());
  });
}

}  // namespace

void add_upgrade(CLI::App& app) {
  CLI::App& upgrade = *app.add_subcommand("upgrade", "See or finish an upgrade of the cluster");
  upgrade.require_subcommand(1);
  add_upgrade_status(upgrade);
  add_upgrade_finish(upgrade);
}

}  // namespace kvod::commands
