#include <fmt/chrono.h>
#include <fmt/format.h>

#include "film/capture/cut/format.h"
#include "film/capture/desk.h"
#include "film/ingest/delivery/metadata.h"
#include "film/media/asset_folder.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/destination.h"
#include "operate/commands/key_options.h"
#include "operate/commands/print_json.h"
#include "operate/office/channels.h"

namespace kvod::commands {
namespace {

struct CaptureOptions {
  capture::Wish wish;
  std::optional<std::string> from;
  std::optional<std::string> until;
  bool protect = false;
  ingest::KeyOrder keys;
  Seconds extension = 0;
  bool json = false;
};

std::string in_utc(std::int64_t ms) { return fmt::format("{:%FT%TZ}", fmt::gmtime(ms / 1000)); }

nlohmann::ordered_json describe_order(const capture::Order& order, Date now) {
  nlohmann::ordered_json feeds = nlohmann::ordered_json::array();
  for (const capture::Order::Feed& feed : order.feeds()) {
    feeds.push_back({{"node", fmt::format("recorder:{}", feed.recorder())}, {"url", feed.url()}});
  }
  nlohmann::ordered_json json{{"name", order.name()},
                              {"id", media::to_hex(TitleId{order.id()})},
                              {"state", name_of(stage_of(order, now))},
                              {"from", in_utc(order.from_ms())},
                              {"until", in_utc(order.until_ms())},
                              {"keep_days", nullptr},
                              {"pictures", nullptr},
                              {"feeds", feeds},
                              {"voters", std::vector(order.voters().begin(), order.voters().end())},
                              {"lost_blocks", order.lost_blocks()},
                              {"missing_s", nullptr},
                              {"film_id", order.film_id()},
                              {"channel", nullptr},
                              {"aired_at", nullptr}};
  if (order.has_programme()) {
    json["channel"] = order.programme().channel();
    json["aired_at"] = in_utc(order.programme().starts_ms());
  }
  if (const std::optional<Seconds> missing = missing_of(order)) json["missing_s"] = *missing;
  if (order.has_keep_days()) json["keep_days"] = order.keep_days();
  if (order.has_format()) json["pictures"] = order.format().keeps_pictures() ? "kept" : "encoded";
  return json;
}

void print_orders(const std::vector<capture::Order>& orders, Date now, bool as_json) {
  nlohmann::ordered_json list = nlohmann::ordered_json::array();
  for (const capture::Order& order : orders) list.push_back(describe_order(order, now));
  if (as_json) return print_json({{"captures", list}});
  constexpr std::string_view kRow = "{:9}  {:20}  {:20}  {}\n";
  fmt::print(kRow, "STATE", "FROM", "UNTIL", "NAME");
  for (const capture::Order& order : orders) {
    const Seconds missing = missing_of(order).value_or(0);
    const std::string lack = missing > 0 ? fmt::format(" ({:.2f} s missing)", missing) : "";
    fmt::print(kRow, name_of(stage_of(order, now)), in_utc(order.from_ms()),
               in_utc(order.until_ms()), order.name() + lack);
  }
}

capture::Order place_order(CaptureOptions& options, const cluster::Cluster& cluster,
                           capture::Desk& desk) {
  const auto date_of = [&](const std::optional<std::string>& text) -> std::optional<Date> {
    if (!text) return std::nullopt;
    return ingest::parse_time(*text, 0, ingest::zone_of_licences(connect_to(cluster)));
  };
  options.wish.from = date_of(options.from);
  options.wish.until = date_of(options.until);
  options.wish.stream_kbps = cluster.budgets.bitrate_kbps;
  if (options.protect) options.wish.protection = options.keys.fulfil();
  return desk.order(options.wish, office::recorders_of(cluster));
}

}  // namespace

void add_capture(CLI::App& app) {
  constexpr double kMostDays = 36'600;
  CLI::App& command = *app.add_subcommand("capture", "Record a live feed, and show it meanwhile");
  const auto options = std::make_shared<CaptureOptions>();
  capture::Wish& wish = options->wish;
  const auto load_cluster = add_cluster_option(command);
  command.require_subcommand(0, 1)->fallthrough();
  command.add_option("url", wish.urls, "udp://GROUP:PORT or rtp://...; if unicast, one a recorder");
  command.add_option("--name", wish.name, "The title's name; required");
  command.add_option("--from", options->from, "Such as 2027-01-31T20:00 (default: now)");
  CLI::Option* until = command.add_option("--until", options->until, "Likewise");
  command.add_option("--for", wish.length, "Seconds (default: four hours)")
      ->check(CLI::Range(1.0, ingest::kLongestFilm))
      ->excludes(until);
  command.add_option("--keep", wish.keep_days, "Erase the title so many days after its end")
      ->check(CLI::Range(0.0, kMostDays));
  command.add_option("--id", wish.film_id, "The film's id (default: its name)")
      ->check([](const std::string& id) -> std::string { return id.empty() ? "it is empty" : ""; });
  command
      .add_option("--label", wish.labels, "A label by which tokens may name it; repeat for more")
      ->allow_extra_args(false);
  CLI::Option* protect =
      command.add_flag("--protect", options->protect, "Give it to apps only encrypted");
  for (CLI::Option* option : add_key_options(command, options->keys)) option->needs(protect);
  command.add_flag("--json", options->json, "Print JSON");
  CLI::App* list = command.add_subcommand("list", "List the orders");
  CLI::App* extend = command.add_subcommand("extend", "Put a recording's end later");
  extend->add_option("name", wish.name, "The title's name")->required();
  extend->add_option("seconds", options->extension, "By how much")
      ->required()
      ->check(CLI::Range(1.0, ingest::kLongestFilm));
  CLI::App* stop = command.add_subcommand("stop", "End a recording now, or call it off");
  stop->add_option("name", wish.name, "The title's name")->required();

  CLI::App* disks_gone = command.add_subcommand(
      "disks-gone", "Go on without a recording's lost disks; what only they held becomes a gap");
  disks_gone->add_option("name", wish.name, "The title's name")->required();

  command.callback([=, &command] {
    const std::string& name = options->wish.name;
    if (command.get_subcommands().empty() && (options->wish.urls.empty() || name.empty())) {
      throw UsageError("give a feed's URL and --name, or one of list, extend, stop and disks-gone");
    }
    for (const char* term : {"--id", "--label", "--protect"}) {
      if (command.get_subcommands().empty() || command.count(term) == 0) continue;
      throw UsageError("{} is for a new order; `kvod titles` changes a title that has begun", term);
    }
    const cluster::Cluster cluster = load_cluster();
    capture::Desk desk(cluster::store_config(cluster));
    std::vector<capture::Order> shown;
    if (*list) {
      shown = desk.list();
    } else if (*extend) {
      shown = {desk.extend(name, options->extension)};
    } else if (*disks_gone) {
      shown = {desk.give_up_disks(name)};
    } else if (!*stop) {
      shown = {place_order(*options, cluster, desk)};
    } else if (const std::optional<capture::Order> stopped = desk.stop(name)) {
      shown = {*stopped};
    } else if (!options->json) {
      return fmt::print("The order for \"{}\" had recorded nothing, and is erased.\n", name);
    }
    print_orders(shown, desk.now(), options->json);
  });
}

}  // namespace kvod::commands
