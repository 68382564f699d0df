#include <fmt/core.h>

#include <memory>

#include "lab/report/assess.h"
#include "lab/report/report_json.h"
#include "lab/report/targets.h"
#include "operate/commands/commands.h"
#include "operate/commands/print_json.h"
#include "operate/commands/scenario_options.h"

namespace kvod::commands {

void add_check(CLI::App& app) {
  const auto dir = std::make_shared<std::filesystem::path>();
  CLI::App* check = app.add_subcommand("check", "Check a run's history against the promises");
  check->add_option("DIR", *dir, "The folder that `run` or `simulate` wrote")->required();
  const CLI::Option* json = check->add_flag("--json")->description("Print JSON");
  check->callback([dir, json] {
    const lab::Verdict verdict = lab::assess(*dir).verdict;
    *json ? print_json(lab::verdict_json(verdict)) : fmt::print("{}", verdict.to_string());
    if (!verdict.passed()) throw CLI::RuntimeError(1);
  });
}

void add_targets(CLI::App& app) {
  const auto dir = std::make_shared<std::filesystem::path>();
  const auto file = std::make_shared<std::filesystem::path>();
  CLI::App* targets = app.add_subcommand("targets", "Compare a report with a file of limits");
  targets->add_option("DIR", *dir, "The folder with report.json")->required();
  targets->add_option("FILE", *file, "Such as scenarios/targets.toml")->required();
  const CLI::Option* json = targets->add_flag("--json")->description("Print JSON");
  targets->callback([dir, file, json] {
    const lab::TargetResults results = lab::compare_with_targets(*dir, *file);
    *json ? print_json({{"targets_missed", results.missed}}) : fmt::print("{}", results.text);
    if (!results.met) throw CLI::RuntimeError(1);
  });
}

}  // namespace kvod::commands
