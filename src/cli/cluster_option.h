#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>

#include "cluster/cluster.h"

namespace kvod::cli {

// Adds --cluster to a command. Its callback calls the result to load that cluster.
inline std::function<cluster::Cluster()> add_cluster_option(CLI::App& command) {
  auto path = std::make_shared<std::string>();
  command.add_option("--cluster", *path,
                     "Cluster file or its folder (default: $KVOD_CLUSTER, else that of `kvod up`)");
  return [path] { return cluster::load(*path); };
}

// Adds `kvod NAME --cluster FILE --id N`, which runs that node.
inline void add_node_command(CLI::App& app, const std::string& name, const std::string& summary,
                             void (*run)(const cluster::Cluster&, std::uint32_t id)) {
  CLI::App& command = *app.add_subcommand(name, summary);
  const auto load_cluster = add_cluster_option(command);
  const auto id = std::make_shared<std::uint32_t>();
  command.add_option("--id", *id, "Its number in the cluster file")->required();
  command.callback([=] { run(load_cluster(), *id); });
}

}  // namespace kvod::cli
