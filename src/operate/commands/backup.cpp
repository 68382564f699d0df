#include "service/store/backup/backup.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "operate/cluster/credentials.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"

namespace kvod::commands {
namespace {

void print(std::string_view done, const store::BackupContents& contents, bool json) {
  if (json) {
    const nlohmann::ordered_json counts = {{"titles", contents.titles},
                                           {"positions", contents.positions},
                                           {"bookmarks", contents.bookmarks}};
    fmt::print("{}\n", counts.dump(2));
  } else {
    fmt::print("{} {} titles, {} positions and {} bookmarks\n", done, contents.titles,
               contents.positions, contents.bookmarks);
  }
}

}  // namespace

void add_backup(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("backup", "Save the catalog, positions and bookmarks to a file");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* file = command.add_option("file", "The file to write")->required();
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.callback([=] {
    const store::StoreConfig config = cluster::store_config(load_cluster());
    print("Saved", store::back_up(config, file->as<std::string>()), !json->empty());
  });
}

void add_restore(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("restore", "Load a backup into an empty store");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* file = command.add_option("file", "A file that `kvod backup` wrote")
                                ->required()
                                ->check(CLI::ExistingFile);
  const CLI::Option* dry_run =
      command.add_flag("--dry-run")->description("Only check the file; no cluster");
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.callback([=] {
    const auto path = file->as<std::string>();
    if (*dry_run) return print("Sound, with", store::verify_backup(path), !json->empty());
    print("Restored", store::restore(cluster::store_config(load_cluster()), path), !json->empty());
  });
}

}  // namespace kvod::commands
