#include "lab/plan/plan.h"

#include <fmt/core.h>

#include <future>
#include <memory>

#include "lab/plan/overhead.h"
#include "lab/plan/sweep.h"
#include "lab/scenario/replay.h"
#include "operate/commands/at_least.h"
#include "operate/commands/commands.h"
#include "operate/commands/scenario_options.h"

namespace kvod::commands {

void add_plan(CLI::App& app) {
  struct Options {
    ScenarioOptions scenario;
    bool baselines = true;
    std::optional<int> threads;
    lab::plan::Sweep sweep;
    std::filesystem::path sessions;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "plan",
      "Drive the admission and merge code with a scenario, without packets: hours at full size");
  options->scenario.add_to(command);
  command.add_flag("!--no-baselines", options->baselines, "Skip the comparison with other designs");
  command
      .add_option("--sweep", options->sweep.synch_buffers,
                  "Also find the servers needed for these values of synch_buffer_s")
      ->delimiter(',')
      ->check(at_least(1));
  command
      .add_option("--sweep-flash", options->sweep.flashes, "The same for these values of flash_s")
      ->delimiter(',')
      ->check(at_least(0));
  lab::plan::Prices& prices = options->sweep.prices;
  for (const auto& [name, price, of] :
       {std::tuple{"--server-price", &prices.server, "a server"},
        {"--memory-price", &prices.memory_gb, "a GB of synch buffer"},
        {"--flash-price", &prices.flash_tb, "a TB of flash"}}) {
    command.add_option(name, *price, fmt::format("Of {}, in a sweep", of))
        ->capture_default_str()
        ->check(at_least(0));
  }
  command.add_option("--sessions", options->sessions, "Replay the sessions in this CSV file")
      ->check(CLI::ExistingFile);
  command.add_option("--threads", options->threads, "By default, as many as the scenario can use")
      ->check(CLI::Range(1, 1024));
  command.callback([options] {
    lab::Scenario scenario = options->scenario.load();
    if (!options->sessions.empty()) lab::replay_sessions(scenario, options->sessions);
    options->sweep.with_caches = options->baselines;
    lab::plan::refuse_hopeless_lines(scenario);
    auto baselines = std::async(std::launch::async, [&] {
      return options->baselines ? lab::plan::plan_baselines(scenario)
                                : std::vector<lab::Baseline>{};
    });
    // Threads meet many times a second, so each needs a few thousand viewers to be worth it.
    constexpr int kViewersEach = 4000;
    const int threads = options->threads.value_or(
        std::clamp(scenario.viewers() / kViewersEach, 1, scenario.cluster.access_nodes));
    lab::Report report = lab::plan::plan(scenario, threads);
    report.sizing = lab::plan::sweep(scenario, options->sweep, threads);
    report.baselines = baselines.get();
    options->scenario.conclude(report);
  });
}

}  // namespace kvod::commands
