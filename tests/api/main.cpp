// Runs the API for tests/test_api.py, which no command of kvod does yet.

#include <CLI/CLI.hpp>

#include "operate/api/api.h"
#include "operate/api/stored_keys.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/process.h"

namespace kvod::api {
namespace {

int run_command(int argc, char** argv) {
  CLI::App app;
  std::string name;
  std::vector<std::string> scopes;
  cluster::Node node;
  Inbox inbox;
  CLI::App& add = *app.add_subcommand("add");
  add.add_option("name", name);
  add.add_option("scopes", scopes);
  CLI::App& revoke = *app.add_subcommand("revoke");
  revoke.add_option("name", name);
  CLI::App& serve = *app.add_subcommand("serve");
  serve.add_option("address", name);
  serve.add_option("--inbox", inbox);
  serve.add_option("--certificate", node.certificate);
  serve.add_option("--private-key", node.private_key);
  app.parse(argc, argv);

  const cluster::Cluster cluster = cluster::load();
  store::Client client(cluster::store_config(cluster), std::chrono::seconds(30));
  if (add) fmt::print("{}\n", add_key(client, name, {scopes.begin(), scopes.end()}));
  if (revoke) revoke_key(client, name);
  if (!serve) return 0;
  node.address = cluster::parse_address(name, 0).value();
  run(cluster, node, inbox, cluster::this_program().replace_filename("kvod"));
  return 0;
}

}  // namespace
}  // namespace kvod::api

int main(int argc, char** argv) {
  try {
    return kvod::api::run_command(argc, argv);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
