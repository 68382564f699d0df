#include "operate/upkeep/flash.h"

#include <fmt/core.h>

#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"

namespace kvod::commands {

void add_flash(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("flash", "List what belongs on the access nodes' flash, or pin a title");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.require_subcommand(0, 1)->fallthrough();
  command.add_subcommand("list", "List the titles, most watched first (the default)");
  const auto name = std::make_shared<std::string>();
  CLI::App* pin = command.add_subcommand("pin", "Keep a title on flash, watched or not");
  CLI::App* unpin = command.add_subcommand("unpin", "Let a title's viewing decide again");
  CLI::App* expect = command.add_subcommand("expect", "Rank a title before it has been watched");
  for (CLI::App* each : {pin, unpin, expect}) {
    each->add_option("name", *name, "The title's name")->required();
  }
  const auto rank = std::make_shared<std::uint32_t>();
  expect->add_option("rank", *rank, "Its place among the most watched, from 1")
      ->required()
      ->check(CLI::Range(1, upkeep::kLowestRank));

  command.callback([=] {
    const cluster::Cluster cluster = load_cluster();
    if (*pin || *unpin) upkeep::set_pinned(cluster, *name, pin->parsed());
    if (*expect) upkeep::expect_rank(cluster, *name, *rank);
    const nlohmann::json titles = upkeep::flash_titles(cluster);
    fmt::print("{}",
               *json ? titles.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n'
                     : upkeep::flash_text(titles));
  });
}

}  // namespace kvod::commands
