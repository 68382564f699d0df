#include <cstdio>
#include <nlohmann/json.hpp>

#include "client/gateway/gateway.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/commands.h"
#include "operate/upkeep/supervisor.h"

namespace kvod::commands {
namespace {

struct UpOptions {
  std::string state;
  upkeep::LocalWishes wishes;
  bool json = false;
};

void print_nodes_as_json(const cluster::Cluster& cluster) {
  nlohmann::json nodes;
  for (const cluster::Node& node : cluster.nodes) {
    nodes[node.name.to_string()] = {{"address", node.address.to_string()},
                                    {"second_address", node.second_address().to_string()},
                                    {"folder", node.folder},
                                    {"log", cluster.log_file(node.name)},
                                    {"pid_file", cluster.pid_file(node.name)}};
  }
  fmt::print("{}\n", nlohmann::json{{"cluster", cluster.file}, {"nodes", nodes}}.dump());
}

void print_text(const cluster::Cluster& cluster) {
  for (const cluster::Node& node : cluster.nodes) {
    fmt::print("{:<11} {}\n", node.name.to_string(), node.address.to_string());
  }
  for (const cluster::Node& node : cluster.all(cluster::Role::kGateway)) {
    const gateway::Links links = gateway::links(node, cluster::load_keys(cluster));
    fmt::print("\nWatch       {}\nConsole     {}\nRTSP        {}\nHLS         {}\n", links.player,
               links.console, links.rtsp, links.hls);
  }
  for (const cluster::Node& node : cluster.all(cluster::Role::kApi)) {
    fmt::print("API         {}://{}\n", node.certificate.empty() ? "http" : "https",
               node.address.to_string());
  }
  fmt::print("\nThe cluster is up, as {} describes it. Ctrl-C stops it.\n", cluster.file.string());
  fmt::print("Next: kvod ingest FILM, kvod watch TITLE, kvod status\n");
}

}  // namespace

void add_up(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("up", "Run a whole cluster on this machine");
  const auto options = std::make_shared<UpOptions>();
  upkeep::LocalWishes& wishes = options->wishes;
  command.add_option(
      "--state", options->state,
      "Folder for its films, bookmarks, keys and logs (default: ~/.local/state/kvod)");
  command.add_option("--servers", wishes.servers, "For a new cluster (default: 3)")
      ->check(CLI::Range(1, 512));
  command.add_option("--access-nodes", wishes.access_nodes, "For a new cluster (default: 2)")
      ->check(CLI::Range(1, 512));
  command.add_option("--recorders", wishes.recorders, "For a new cluster (default: 2)")
      ->check(CLI::Range(0, 64));
  command.add_option("--api-nodes", wishes.api_nodes, "For a new cluster (default: 1)")
      ->check(CLI::Range(0, 8));
  command.add_option("--bitrate-kbps", wishes.bitrate_kbps, "For a new cluster (default: 6000)")
      ->check(CLI::Range(20, 100'000));
  command
      .add_option("--max-bitrate-kbps", wishes.max_bitrate_kbps,
                  "For a new cluster: the most that a title may take")
      ->check(CLI::Range(20, 100'000));
  command
      .add_option("--generated-titles", wishes.generated_titles,
                  "For a new cluster: test films with no picture, from film-1 on")
      ->check(CLI::Range(0, 1'000'000));
  command.add_flag("--json", options->json, "Print the addresses as one line of JSON");
  command.callback([options] {
    const std::filesystem::path folder =
        options->state.empty() ? cluster::default_state_folder().string() : options->state;
    upkeep::supervise(folder, options->wishes, [&](const cluster::Cluster& cluster) {
      options->json ? print_nodes_as_json(cluster) : print_text(cluster);
      std::fflush(stdout);
    });
  });
}

}  // namespace kvod::commands
