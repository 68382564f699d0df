#include "operate/commands/scenario_options.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/core/error.h"
#include "base/os/write_error.h"
#include "lab/hosts/tool.h"
#include "lab/report/report_json.h"
#include "lab/report/targets.h"
#include "operate/commands/print_json.h"

namespace kvod::commands {

void ScenarioOptions::add_to(CLI::App& command) {
  command.add_option("SCENARIO", file, "A scenario file (TOML)")->required();
  command.add_option("--out", out, "The folder for the report and history")
      ->type_name("DIR")
      ->required();
  command.add_option("--set", settings, "Overrides a key, such as audience.0.viewers=500")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--targets", targets, "Also fail unless the report meets this file's limits")
      ->check(CLI::ExistingFile);
  const auto print_only_json = [this] {
    json = true;
    lab::progress_file() = stderr;
  };
  command.add_flag_callback("--json", print_only_json, "Print the report as JSON");
}

lab::Scenario ScenarioOptions::load() const {
  lab::Scenario scenario = lab::load_scenario(file, settings);
  if (scenario.cluster.cpu_speed && !simulates) {
    throw UsageError("cluster.cpu_speed: only `kvod simulate` can set the speed of a processor");
  }
  if (!targets.empty()) lab::require_targets(targets, scenario.name);
  create_directories(out);
  if (::access(out.c_str(), W_OK) != 0) os::cannot_write(out.string());
  return scenario;
}

void ScenarioOptions::conclude(const lab::Report& report) const {
  lab::write_report(out, report);
  if (!json) fmt::print("{}", lab::summarize(report));
  const lab::TargetResults results =
      targets.empty() ? lab::TargetResults() : lab::compare_with_targets(out, targets);
  if (json) {
    nlohmann::ordered_json all = lab::report_json(report);
    if (!targets.empty()) all["targets_missed"] = results.missed;
    print_json(all);
  } else {
    fmt::print("{}Report: {}\n", results.text, (out / "report.html").string());
  }
  if (!report.verdict.passed() || !results.met) throw CLI::RuntimeError(1);
}

void add_verify(CLI::App& command, double& share) {
  const auto take = [&share](double given) {
    const bool is_a_share = given >= 0 && given <= 1;
    if (!is_a_share) throw CLI::ValidationError("--verify", "the share must be from 0 to 1");
    share = given;
  };
  command
      .add_option_function<double>(
          "--verify", take,
          "The share of the boxes that check every byte (default: 1); the rest check headers")
      ->type_name("SHARE");
}

}  // namespace kvod::commands
