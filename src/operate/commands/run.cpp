#include "lab/run/run.h"

#include "base/core/error.h"
#include "lab/hosts/crowd.h"
#include "lab/report/assess.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/scenario_options.h"

namespace kvod::commands {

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
  command
      .add_option("--cores", options->run.cores,
                  "Cores for one role alone, as boxes=8,access=4; the others share the rest")
      ->type_name("ROLE=COUNT")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_verify(command, options->run.verified_share);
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

void add_crowd(CLI::App& app) {
  auto options = std::make_shared<ScenarioOptions>();
  CLI::App& command =
      *app.add_subcommand("crowd", "Play a scenario's viewers against a running cluster's films");
  options->add_to(command);
  command.callback([options, cluster = add_cluster_option(command)] {
    if (!lab::play_crowd(options->file, options->settings, cluster(), options->out)) {
      throw Error("the run was interrupted");
    }
    options->conclude(lab::assess(options->out));
  });
}

}  // namespace kvod::commands
