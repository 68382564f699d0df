#include "lab/simulate/simulate.h"

#include <fmt/core.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/core/error.h"
#include "lab/simulate/swarm.h"
#include "operate/commands/at_least.h"
#include "operate/commands/commands.h"
#include "operate/commands/print_json.h"
#include "operate/commands/scenario_options.h"

namespace kvod::commands {
namespace {

struct Options {
  ScenarioOptions scenario{.simulates = true};
  std::uint64_t swarm = 0;
  std::uint64_t first_seed = 1;
  lab::simulate::Drawer draw = lab::simulate::draw_evening;
};

void simulate_one(const ScenarioOptions& options) {
  const lab::Scenario scenario = options.load();
  const bool shown = isatty(STDERR_FILENO) == 1;
  options.conclude(
      lab::simulate::simulate(scenario, options.out, [&](Seconds now, const lab::Progress& done) {
        if (!shown) return;
        fmt::print(stderr, "\r{:.0f} of {:.0f} s: {} watching, {} stalls, {} gap frames {}", now,
                   scenario.duration, done.watching, done.stalls, done.gap_frames,
                   now < scenario.duration ? "" : "\n");
      }));
}

void simulate_swarm(const Options& options) {
  const std::filesystem::path& out = options.scenario.out;
  const bool json = options.scenario.json;
  std::vector<std::uint64_t> failed;
  std::uint64_t wrong = 0;
  std::uint64_t undersized = 0;
  std::map<std::string, std::uint64_t> reached;
  lab::simulate::swarm(
      options.draw, options.first_seed, options.swarm, out, [&](const auto& trial) {
        for (const auto& [path, count] : trial.counters) reached[path] += count > 0 ? 1 : 0;
        if (trial.failure.empty()) return;
        failed.push_back(trial.seed);
        wrong += trial.wrong ? 1 : 0;
        undersized += trial.undersized ? 1 : 0;
        fmt::print(json ? stderr : stdout,
                   "Seed {0} failed; its scenario and history are in {1}/seed-{0}\n{2}\n",
                   trial.seed, out.string(), trial.failure);
      });
  const std::uint64_t passed = options.swarm - failed.size();
  if (json) {
    print_json({{"passed", passed},
                {"failed", failed},
                {"wrong", wrong},
                {"undersized", undersized},
                {"reached", reached}});
  } else {
    fmt::print("Seeds that reached each path:\n");
    for (const auto& [path, seeds] : reached) fmt::print("{:>9}  {}\n", seeds, path);
    fmt::print("{} of {} seeds passed\n", passed, options.swarm);
    if (!failed.empty()) {
      fmt::print("Of the others, {} gave a wrong answer and {} were undersized\n", wrong,
                 undersized);
    }
  }
  if (!failed.empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_simulate(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "simulate", "Run a scenario packet by packet in virtual time; a seed replays exactly");
  options->scenario.add_to(command);
  CLI::Option* file = command.get_option("SCENARIO")->required(false);
  CLI::Option* swarm =
      command.add_option("--swarm", options->swarm, "Instead, draw and check N scenarios")
          ->type_name("N")
          ->check(at_least(1))
          ->excludes(file, "--set", "--targets");
  command.add_option("--first-seed", options->first_seed, "The swarm's first seed")
      ->capture_default_str()
      ->check(CLI::Range(0LL, 1LL << 62))
      ->needs(swarm);
  const auto add_kind = [&](const char* flag, lab::simulate::Drawer draw, const char* help) {
    return command.add_flag_callback(
                      flag, [options, draw] { options->draw = draw; }, help)
        ->needs(swarm);
  };
  CLI::Option* turmoil = add_kind("--turmoil", lab::simulate::draw_turmoil,
                                  "Draw small scenarios whose failures overlap");
  add_kind("--overload", lab::simulate::draw_overload, "Draw processors that slow down or stop")
      ->excludes(turmoil);
  command.callback([options] {
    if (options->swarm > 0) return simulate_swarm(*options);
    if (options->scenario.file.empty()) throw UsageError("give a SCENARIO, or --swarm N");
    simulate_one(options->scenario);
  });
}

}  // namespace kvod::commands
