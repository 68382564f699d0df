#include <fmt/format.h>

#include <fstream>

#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/print_json.h"
#include "operate/office/channels.h"

namespace kvod::commands {
namespace {

struct ChannelOptions {
  guide::Channel::Terms terms() const {
    guide::Channel::Terms terms;
    terms.mutable_urls()->Add(urls.begin(), urls.end());
    terms.set_guide_id(guide_id);
    terms.set_keep_days(keep_days);
    terms.mutable_labels()->Add(labels.begin(), labels.end());
    terms.set_protect(protect);
    terms.set_pad_before_s(pads.at(0));
    terms.set_pad_after_s(pads.at(1));
    return terms;
  }

  std::string name;
  std::vector<std::string> urls;
  std::string guide_id;
  double keep_days = 0;
  std::vector<std::string> labels;
  bool protect = false;
  std::vector<std::uint32_t> pads{0, 0};
  bool json = false;
};

void print_channels(const office::Json& channels, bool as_json) {
  if (as_json) return print_json({{"channels", channels}});
  constexpr std::string_view kRow = "{:20}  {:20}  {:>5}  {:24}  {}\n";
  fmt::print(kRow, "NAME", "GUIDE ID", "DAYS", "GUIDE UNTIL", "RECORDERS");
  for (const office::Json& channel : channels) {
    const office::Json& until = channel["guide_until"];
    fmt::print(kRow, channel["name"].get<std::string>(), channel["guide_id"].get<std::string>(),
               channel["keep_days"].get<double>(), until.is_null() ? "-" : until.get<std::string>(),
               fmt::join(channel["recorders"].get<std::vector<std::string>>(), " "));
  }
}

// It may be a pipe, so it is read until just past the limit.
std::string read_guide_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::array<char, 1 << 16> some{};
  while (file && text.size() <= guide::Guide::kMostBytes) {
    text.append(some.data(), file.read(some.data(), some.size()).gcount());
  }
  if (!file && !file.eof()) {
    throw Error("cannot read {}: {}", path.string(), std::generic_category().message(errno));
  }
  return text;
}

}  // namespace

void add_channel(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("channel", "Record a feed by its guide, for catch-up TV");
  const auto options = std::make_shared<ChannelOptions>();
  const auto load_cluster = add_cluster_option(command);
  command.require_subcommand(1)->fallthrough();
  command.add_flag("--json", options->json, "Print JSON");
  CLI::App* add = command.add_subcommand("add", "Add a channel, or give it new terms");
  add->add_option("name", options->name, "The channel's name")->required();
  add->add_option("url", options->urls, "As for capture")->required();
  add->add_option("--guide-id", options->guide_id, "Its id in XMLTV")->required();
  add->add_option("--keep", options->keep_days, "Days for which its programmes stay")->required();
  add->add_option("--label", options->labels, "A label for its programmes; repeat for more")
      ->allow_extra_args(false);
  add->add_flag("--protect", options->protect, "Give its programmes to apps only encrypted");
  add->add_option("--pad", options->pads, "Seconds to record before and after (default: 0,0)")
      ->delimiter(',')
      ->expected(2)
      ->allow_extra_args(false);
  command.add_subcommand("list", "List the channels");
  CLI::App* remove = command.add_subcommand("remove", "Record no more of it; its programmes stay");
  remove->add_option("name", options->name, "The channel's name")->required();
  command.callback([=] {
    const cluster::Cluster cluster = load_cluster();
    if (*add) {
      const office::Json added = office::put_channel(cluster, options->name, options->terms());
      return print_channels(office::Json::array({added}), options->json);
    }
    if (*remove && !office::remove_channel(cluster, options->name)) {
      throw Error("there is no channel named '{}'", options->name);
    }
    print_channels(office::list_channels(cluster), options->json);
  });
}

void add_guide(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("guide", "Order the channels' programmes");
  const auto path = std::make_shared<std::filesystem::path>();
  const auto load_cluster = add_cluster_option(command);
  command.require_subcommand(1)->fallthrough();
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.add_subcommand("load", "Load a guide, or a corrected one")
      ->add_option("file", *path, "XMLTV, plain or packed by gzip")
      ->required();
  command.callback([=] {
    const office::Json loaded = office::load_guide(load_cluster(), read_guide_file(*path));
    if (*json) return print_json(loaded);
    for (const office::Json& fault : loaded["left_out"]) {
      fmt::print("{}\n", fault.get<std::string>());
    }
    for (const office::Json& name : loaded["channels_not_listed"]) {
      fmt::print("The guide has no programme for the channel {}.\n", name.dump());
    }
    fmt::print("{} ordered, {} corrected, {} withdrawn\n", loaded["ordered"].dump(),
               loaded["corrected"].dump(), loaded["withdrawn"].dump());
  });
}

}  // namespace kvod::commands
