#include "lab/run/run.h"

#include "cli/commands.h"
#include "cli/scenario_options.h"
#include "core/error.h"
#include "lab/report/assess.h"

namespace kvod::cli {

void add_run(CLI::App& app) {
  struct Options {
    ScenarioOptions scenario;
    lab::RunOptions run;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("run", "Play a scenario on real processes and sockets, in real time");
  options->scenario.add_to(command);
  command.add_option("--box-hosts", options->run.box_hosts, "Processes that share the boxes")
      ->check(CLI::Range(1, 1000));
  command.add_option("--relays", options->run.relays, "Carry multicast through this many relays")
      ->check(CLI::Range(0, 1000));
  command.add_flag("!--no-gro", options->run.gro, "Receive each datagram by itself");

  command.callback([options] {
    auto& [scenario, run] = *options;
    run.out = scenario.out;
    for (const std::string& setting : scenario.settings) {
      run.scenario_arguments.push_back("--set=" + setting);
    }
    run.scenario_arguments.push_back(std::filesystem::absolute(scenario.file));
    if (!lab::run_scenario(scenario.load(), run)) throw Error("the run was interrupted");
    scenario.conclude(lab::assess(run.out));
  });
}

}  // namespace kvod::cli
