#include <nlohmann/json.hpp>

#include "base/core/error.h"
#include "lab/hosts/films.h"
#include "lab/hosts/layout.h"
#include "lab/hosts/merge.h"
#include "lab/hosts/tool.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/at_least.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/scenario_options.h"

// The three steps of a scenario across machines: lay-out, boxes on each box host, and merge.
namespace kvod::commands {
namespace {

// For the commands that make no report.
void add_without_targets(ScenarioOptions& options, CLI::App& command, const char* out) {
  options.add_to(command);
  command.remove_option(command.get_option("--targets"));
  command.remove_option(command.get_option("--json"));
  command.get_option("--out")->description(out);
}

void add_start(CLI::App& command, std::int64_t& start) {
  command.add_option("--start", start, "When the run begins, in seconds since 1970")->required();
}

void add_lay_out(CLI::App& app) {
  struct Options {
    ScenarioOptions scenario;
    std::filesystem::path machines;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("lay-out", "Make the cluster file for a scenario and a list of machines");
  add_without_targets(options->scenario, command, "The folder for the cluster file and its keys");
  command.add_option("--machines", options->machines, "Lists of store, servers, access and relays")
      ->required();
  command.callback([options] {
    const lab::Scenario scenario = options->scenario.load();
    lab::refuse_history(scenario);
    const cluster::Cluster cluster =
        lab::lay_out(scenario, lab::read_machines(options->machines), options->scenario.out);
    if (exists(cluster.file) && !cluster::load(cluster.file).emulation) {
      throw UsageError("{} describes a real cluster: use another --out", cluster.file.string());
    }
    cluster::save(cluster);
    cluster::make_keys(cluster::load(cluster.file));
    for (const cluster::Node& node : cluster.nodes) {
      fmt::print("{} {} {}\n", node.address.host(), cluster::facts_of(node.name.role).name,
                 node.name.id);
    }
  });
}

struct BoxesOptions {
  ScenarioOptions scenario;
  lab::BoxHost host;
  std::string ip = "0.0.0.0";
  std::filesystem::path digest_folder;
};

void run_boxes(BoxesOptions& options, const cluster::Cluster& cluster) {
  lab::BoxHost& host = options.host;
  if (host.slice.index >= host.slice.count) throw UsageError("--host must be less than --hosts");
  const std::optional<Address> address = cluster::parse_address(options.ip, 0);
  if (!address) throw UsageError("--ip: \"{}\" is not an IPv4 address", options.ip);
  host.ip = address->ip;
  host.out = options.scenario.out;
  host.each_second = [](Seconds t, const lab::HostProgress& progress) {
    nlohmann::json line = progress.to_json();
    line["t"] = t;
    lab::say("{}", line.dump());
  };

  const lab::Scenario scenario = options.scenario.load();
  const lab::Audience audience(scenario, lab::ranked_catalog(scenario, cluster));
  if (host.slice.index == 0) {
    lab::put_on_air(scenario, cluster, Date(std::chrono::seconds(host.start_unix_s)));
  }
  if (!options.digest_folder.empty()) {
    std::filesystem::create_directories(options.digest_folder);
    lab::history::begin_run(host.out, lab::facts_of_run(scenario, cluster, audience.catalog()));
  }
  if (!lab::host_boxes(host, audience, cluster)) throw Error("the run was interrupted");
  if (!options.digest_folder.empty()) {
    lab::leave_results(host.out, host.slice, options.digest_folder);
  }
}

void add_boxes(CLI::App& app) {
  auto options = std::make_shared<BoxesOptions>();
  CLI::App& command = *app.add_subcommand("boxes", "Play one host's share of a scenario's viewers");
  add_without_targets(options->scenario, command, "The folder for this host's history");
  add_start(command, options->host.start_unix_s);
  command.add_option("--host", options->host.slice.index, "This host's number, from 0")
      ->check(at_least(0));
  command.add_option("--hosts", options->host.slice.count, "How many hosts share the viewers")
      ->check(at_least(1));
  command.add_option("--ip", options->ip, "The boxes' address (default: this machine's)");
  add_verify(command, options->host.verified_share);
  command.add_option("--digest", options->digest_folder,
                     "Check the history here, and leave a digest for `merge` in this folder");
  command.callback(
      [options, cluster = add_cluster_option(command)] { run_boxes(*options, cluster()); });
}

void add_merge(CLI::App& app) {
  struct Options {
    ScenarioOptions scenario;
    lab::Results results;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("merge", "Make one report from many machines' results");
  options->scenario.add_to(command);
  add_start(command, options->results.start_unix_s);
  command.add_option("RESULTS", options->results.folders, "Folders with digests and usage files")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--faults", options->results.faults, "Faults made from outside (JSON Lines)")
      ->check(CLI::ExistingFile);
  command.callback([options, cluster = add_cluster_option(command)] {
    const ScenarioOptions& scenario = options->scenario;
    scenario.conclude(
        lab::merge_results(scenario.load(), cluster(), options->results, scenario.out));
  });
}

}  // namespace

void add_hosts(CLI::App& app) {
  add_lay_out(app);
  add_boxes(app);
  add_merge(app);
}

}  // namespace kvod::commands
