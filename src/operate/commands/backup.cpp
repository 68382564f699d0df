#include "service/store/backup/backup.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "operate/cluster/credentials.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/upkeep/restore.h"

namespace kvod::commands {
namespace {

using Names = std::vector<std::string>;

// What the operator must know besides the counts. One with no names is left out.
struct Remark {
  const char* key;
  const char* heading;
  Names names;
};

void print_outcome(std::string_view done, const store::BackupContents& contents, bool json,
                   std::vector<Remark> remarks = {}) {
  std::erase_if(remarks, [](const Remark& remark) { return remark.names.empty(); });
  if (json) {
    nlohmann::ordered_json out = {{"titles", contents.titles},
                                  {"positions", contents.positions},
                                  {"bookmarks", contents.bookmarks}};
    for (const Remark& remark : remarks) out[remark.key] = remark.names;
    return fmt::print("{}\n", out.dump(2));
  }
  fmt::print("{} {} titles, {} positions and {} bookmarks\n", done, contents.titles,
             contents.positions, contents.bookmarks);
  for (const Remark& remark : remarks) {
    fmt::print("{}:\n  {}\n", remark.heading, fmt::join(remark.names, "\n  "));
  }
}

void print_outcome(const upkeep::Restoration& done, bool json) {
  const store::CatalogChanges& changes = done.restored.changes;
  print_outcome(
      "Restored", done.restored.contents, json,
      {{"ingested_since", "Ingested since, and kept as the nodes remember them", changes.added},
       {"retired_since", "Retired since, and left so", changes.retired},
       {"purged_since", "Purged since, and left out", changes.purged},
       {"changed_since", "Changed since, and kept as the nodes remember them", changes.changed},
       {"orders_called_off", "Orders to record that were called off since, and stay so",
        done.orders_called_off},
       {"orders_waiting",
        "Orders to record that wait; give again any newer one that `kvod capture list` lacks",
        done.orders_waiting},
       {"without_copies", "On no server; ingest these again, or retire them", done.without_copies},
       {"without_attachments", "Without their poster or subtitles; ingest these again",
        done.without_attachments},
       {"without_keys", "On servers, but their keys are lost; ingest these again",
        done.without_keys},
       {"groups_kept", "Not empty, so left as they were, with nothing from the file",
        done.restored.kept},
       {"unheard", "Not asked what they remember; once they run, use `kvod restore --from-nodes`",
        done.restored.unheard}});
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
    print_outcome("Saved", store::back_up(config, file->as<std::string>()), !json->empty());
  });
}

void add_restore(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("restore", "Load a backup into an empty store");
  const auto load_cluster = add_cluster_option(command);
  CLI::App& source = *command.add_option_group("From where")->require_option(1);
  CLI::Option* file =
      source.add_option("file", "A file that `kvod backup` wrote")->check(CLI::ExistingFile);
  source.add_flag("--from-nodes")
      ->description("Only what nodes remember of the catalog and the store lacks");
  const CLI::Option* dry_run =
      command.add_flag("--dry-run")->description("Only check the file; no cluster")->needs(file);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.callback([=] {
    const auto path = *file ? std::optional(file->as<std::string>()) : std::nullopt;
    if (*dry_run) {
      return print_outcome("Sound, with", store::verify_backup(path.value()), !json->empty());
    }
    print_outcome(upkeep::restore(load_cluster(), path), !json->empty());
  });
}

}  // namespace kvod::commands
