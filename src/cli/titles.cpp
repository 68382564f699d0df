#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_option.h"
#include "cli/commands.h"
#include "cluster/credentials.h"
#include "core/timecode.h"
#include "media/asset_folder.h"
#include "store/catalog/catalog.h"

namespace kvod::cli {
namespace {

using OrderedJson = nlohmann::ordered_json;

double fps_of(const Title& title) {
  return static_cast<double>(title.timeline.rate_num) / title.timeline.rate_den;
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
                    {"retired", title.retired}});
  }
  fmt::print("{}\n", OrderedJson{{"titles", list}}.dump(2, ' ', false,
                                                        OrderedJson::error_handler_t::replace));
}

void print_table(const std::vector<Title>& titles) {
  constexpr std::string_view kRow = "{:16}  {:>8}  {:7}  {:11}  {}\n";
  fmt::print(kRow, "ID", "LENGTH", "STATE", "AUDIO", "NAME");
  for (const Title& title : titles) {
    fmt::print(kRow, media::to_hex(title.id), timecode(title.timeline.length()),
               title.retired ? "retired" : "on view",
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

}  // namespace

void add_titles(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("titles", "List the catalog, or retire a title");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.require_subcommand(0, 1)->fallthrough();
  command.add_subcommand("list", "List every title (the default)");
  CLI::App* retire =
      command.add_subcommand("retire", "Take no new sessions; those watching may finish");
  const CLI::Option* name = retire->add_option("name", "The title's name")->required();
  const CLI::App* purge =
      command.add_subcommand("purge", "Erase every retired title, even if it is being watched");

  command.callback([=] {
    store::Catalog catalog(cluster::store_config(load_cluster()));
    const std::vector<Title> titles = *retire ? std::vector{catalog.retire(name->as<std::string>())}
                                      : *purge ? catalog.purge_retired()
                                               : list_by_name(catalog);
    *json ? print_json(titles) : print_table(titles);
  });
}

}  // namespace kvod::cli
