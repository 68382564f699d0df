#include "lab/plan/plan.h"

#include <future>
#include <memory>

#include "cli/commands.h"
#include "cli/scenario_options.h"

namespace kvod::cli {

void add_plan(CLI::App& app) {
  struct Options {
    ScenarioOptions scenario;
    bool baselines = true;
    std::vector<Seconds> sweep;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "plan",
      "Drive the admission and merge code with a scenario, without packets: hours at full size");
  options->scenario.add_to(command);
  command.add_flag("!--no-baselines", options->baselines, "Skip the comparison with other designs");
  command
      .add_option("--sweep", options->sweep,
                  "Also find the servers needed for these values of synch_buffer_s")
      ->delimiter(',')
      ->check(CLI::PositiveNumber);
  command.callback([options] {
    const lab::Scenario scenario = options->scenario.load();
    auto baselines = std::async(std::launch::async, [&] {
      return options->baselines ? lab::plan::plan_baselines(scenario)
                                : std::vector<lab::Baseline>{};
    });
    auto sizing = std::async(std::launch::async, lab::plan::sweep, scenario, options->sweep);
    lab::Report report = lab::plan::plan(scenario);
    report.baselines = baselines.get();
    report.sizing = sizing.get();
    options->scenario.conclude(report);
  });
}

}  // namespace kvod::cli
