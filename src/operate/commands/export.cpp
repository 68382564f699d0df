#include <fstream>
#include <iostream>

#include "base/core/error.h"
#include "base/os/write_error.h"
#include "film/capture/finish.h"
#include "film/ingest/ingest.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/destination.h"
#include "service/store/catalog/catalog.h"

namespace kvod::commands {
namespace {

// A device, a pipe or an empty file has nothing to lose.
void refuse_to_replace(const std::filesystem::path& file) {
  if (is_regular_file(file) && !is_empty(file)) {
    throw Error("{} exists: name a new file, or add --force", file.string());
  }
}

// Returns that track of subtitles, or the poster if no track is given.
std::string read_attached(const store::StoreConfig& store, const std::string& name,
                          std::optional<std::size_t> track) {
  store::Catalog catalog(store);
  const std::optional<Title> title = catalog.find(name);
  if (!title) throw Error("no title is called \"{}\"", name);
  const auto content = track ? catalog.subtitles(title->id, *track) : catalog.poster(title->id);
  // A restore may have brought back a poster that was taken away since.
  if (!content || (!track && title->about.poster == 0)) {
    throw Error("\"{}\" has no {}", name, track ? "such subtitles" : "poster");
  }
  return *content;
}

}  // namespace

void add_export(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("export", "Write a published film as MPEG-TS");
  auto name = std::make_shared<std::string>();
  auto output = std::make_shared<std::string>();
  command.add_option("title", *name, "The title's name")->required();
  command.add_option("--output", *output, "File to write, or - for standard output")->required();
  const CLI::Option* force = command.add_flag("--force")->description("Replace an existing file");
  CLI::Option* poster =
      command.add_flag("--poster")->description("Write its poster instead, as JPEG");
  const CLI::Option* subtitles =
      command.add_option("--subtitles", "Write this track of them instead, as WebVTT; from 0")
          ->check(CLI::Range(0, 1'000'000))
          ->excludes(poster);
  command.callback([=, load_cluster = add_cluster_option(command)] {
    const bool careful = !*force && *output != "-";
    if (careful) refuse_to_replace(*output);
    std::ofstream file;
    const auto open = [&]() -> std::ostream& {
      if (*output == "-") return std::cout;
      if (careful) refuse_to_replace(*output);  // again, since fetching takes minutes
      file.open(*output, std::ios::binary);
      if (!file) os::cannot_write(*output);
      return file;
    };
    const ingest::Destination cluster = connect_to(load_cluster());
    if (!*poster && !*subtitles) {
      const std::optional<Title> title = store::Catalog(cluster.store).find(*name);
      return title && title->timeline.extent.live_since
                 ? capture::export_recording(*title, cluster, open)
                 : ingest::export_title(cluster, *name, open);
    }
    const std::string content =
        read_attached(cluster.store, *name, subtitles->as<std::optional<std::size_t>>());
    if (!(open() << content).flush()) os::cannot_write(*output);
  });
}

}  // namespace kvod::commands
