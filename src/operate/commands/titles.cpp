#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/core/timecode.h"
#include "film/ingest/copies.h"
#include "film/media/asset_folder.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/destination.h"
#include "service/store/catalog/catalog.h"

namespace kvod::commands {
namespace {

using OrderedJson = nlohmann::ordered_json;

double fps_of(const Title& title) {
  return static_cast<double>(title.timeline.rate_num) / title.timeline.rate_den;
}

std::string copies_of(const Title& title) {
  if (title.copies_under_way == 0) return std::to_string(title.copies);
  return fmt::format("{}+{}", title.copies, title.copies_under_way);
}

void print_json(const std::vector<Title>& titles) {
  OrderedJson list = OrderedJson::array();
  for (const Title& title : titles) {
    list.push_back({{"id", media::to_hex(title.id)},
                    {"name", title.name},
                    {"duration_s", title.timeline.length()},
                    {"frames", title.timeline.frames},
                    {"fps", fps_of(title)},
                    {"audio_tracks", title.audio_tracks},
                    {"copies", title.copies},
                    {"copies_under_way", title.copies_under_way},
                    {"retired", title.retired}});
  }
  fmt::print("{}\n", OrderedJson{{"titles", list}}.dump(2, ' ', false,
                                                        OrderedJson::error_handler_t::replace));
}

void print_table(const std::vector<Title>& titles) {
  constexpr std::string_view kRow = "{:16}  {:>8}  {:7}  {:6}  {:11}  {}\n";
  fmt::print(kRow, "ID", "LENGTH", "STATE", "COPIES", "AUDIO", "NAME");
  for (const Title& title : titles) {
    fmt::print(kRow, media::to_hex(title.id), timecode(title.timeline.length()),
               title.retired ? "retired" : "on view", copies_of(title),
               fmt::to_string(fmt::join(title.audio_tracks, ",")), title.name);
  }
}

std::vector<Title> list_by_name(store::Catalog& catalog) {
  const Directory directory = catalog.read();
  std::vector<Title> titles;
  for (const auto& [id, title] : directory.titles()) titles.push_back(title);
  std::ranges::stable_sort(titles, {}, &Title::name);
  return titles;
}

Title set_copies(const cluster::Cluster& cluster, const std::string& name, std::size_t copies) {
  std::vector<ServerId> told;
  return ingest::set_copies(connect_to(cluster), name, copies, [&](const auto& servers) {
    if (std::exchange(told, servers) == servers) return;
    fmt::print(stderr, "Waiting for a copy on");
    for (const ServerId server : servers) fmt::print(stderr, " server:{}", raw(server));
    fmt::print(stderr, "\n");
  });
}

}  // namespace

void add_titles(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("titles", "List the catalog, retire a title, or set its copies");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.require_subcommand(0, 1)->fallthrough();
  command.add_subcommand("list", "List every title (the default)");
  CLI::App* retire =
      command.add_subcommand("retire", "Take no new sessions; those watching may finish");
  const CLI::Option* name = retire->add_option("name", "The title's name")->required();
  CLI::App* copies =
      command.add_subcommand("copies", "Put a title on more servers, or on fewer again");
  const CLI::Option* copied = copies->add_option("name", "The title's name")->required();
  const CLI::Option* count =
      copies->add_option("count", "At least 3")->required()->check(CLI::Range(0, 1'000'000));
  const CLI::App* purge =
      command.add_subcommand("purge", "Erase every retired title, even if it is being watched");

  command.callback([=] {
    const cluster::Cluster cluster = load_cluster();
    store::Catalog catalog(cluster::store_config(cluster));
    std::vector<Title> titles;
    if (*retire) {
      titles = {catalog.retire(name->as<std::string>())};
    } else if (*copies) {
      titles = {set_copies(cluster, copied->as<std::string>(), count->as<std::size_t>())};
    } else {
      titles = *purge ? catalog.purge_retired() : list_by_name(catalog);
    }
    *json ? print_json(titles) : print_table(titles);
  });
}

}  // namespace kvod::commands
