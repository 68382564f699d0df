#include <fmt/format.h>

#include <thread>

#include "operate/api/gate.h"
#include "operate/api/stored_keys.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"

namespace kvod::commands {
namespace {

struct ApiKeyOptions {
  std::string name;
  std::vector<std::string> scopes;
  bool json = false;
};

void add_api_key_named(store::Client& client, const ApiKeyOptions& options) {
  const std::set<std::string> scopes(options.scopes.begin(), options.scopes.end());
  const std::string key = api::add_key(client, options.name, scopes);
  std::this_thread::sleep_for(2 * api::kReadKeysEvery);  // so that it works once it is printed
  const office::Json added{{"name", options.name}, {"scopes", scopes}, {"key", key}};
  fmt::print("{}\n", options.json ? added.dump(2) : key);
}

void list_api_keys(store::Client& client, const ApiKeyOptions& options) {
  office::Json keys = office::Json::array();
  for (const api::ApiKey& key : api::list_keys(client)) {
    const std::string added = office::iso_date(key.added);
    keys.push_back({{"name", key.name}, {"scopes", key.scopes}, {"added", added}});
    if (!options.json) fmt::print("{:<20} {}  {}\n", key.name, added, fmt::join(key.scopes, " "));
  }
  if (options.json) fmt::print("{}\n", office::Json{{"keys", keys}}.dump(2));
}

void revoke_api_key(store::Client& client, const ApiKeyOptions& options) {
  api::revoke_key(client, options.name);
  const office::Json revoked{{"name", options.name}, {"revoked", true}};
  fmt::print("{}\n", options.json
                         ? revoked.dump(2)
                         : fmt::format("The key {} stops working within {:.0f} s", options.name,
                                       to_seconds(api::Gate::kKeysStandFor)));
}

}  // namespace

void add_api_key(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("api-key", "Add, list or revoke the keys of the API");
  const auto options = std::make_shared<ApiKeyOptions>();
  const auto load_cluster = add_cluster_option(command);
  command.add_flag("--json", options->json, "Print JSON");
  command.require_subcommand(1)->fallthrough();
  const auto add_verb = [&](const char* name, const char* summary,
                            void (*act)(store::Client&, const ApiKeyOptions&)) {
    return command.add_subcommand(name, summary)->callback([=] {
      store::Client client(cluster::store_config(load_cluster()), std::chrono::seconds(10));
      act(client, *options);
    });
  };
  CLI::App& add = *add_verb("add", "Make a key, and print it this once", add_api_key_named);
  add.add_option("name", options->name, "For the log, and to revoke it by")->required();
  add.add_option("--allow", options->scopes, fmt::format("Of: {}", fmt::join(api::kScopes, ", ")))
      ->required();
  add_verb("list", "List their names and scopes", list_api_keys);
  add_verb("revoke", "End a key", revoke_api_key)
      ->add_option("name", options->name, "The key's")
      ->required();
}

}  // namespace kvod::commands
